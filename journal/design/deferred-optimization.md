# Deferring the optimizing compiler

## Problem

At the standard load on 16 cores, a cold start had a p99 of 8 s, and the recovery from a total power loss took 52 s. The optimizing compiler, C2, used 3.7 to 4.7 cores throughout.
[Earlier trials](restarts.md#compilers) had shown that C1 alone recovers fastest, but that its code is too slow afterwards.

## Where the time goes

These are core-seconds of 16 nodes on eight cores, which the bots shared, at 3/8 of the load. They cover seconds 14 to 39 after the restart, in which almost no edit was saved.

| Role | Compilers | Interpreter | C1 code | C2 code and system calls |
|---|--:|--:|--:|--:|
| Gateways | 10.9 | 4.8 | 6.6 | 8.6 |
| Workers | 12.4 | 8.2 | 5.4 | 7.1 |
| Stores | 18.8 | 4.3 | 5.0 | 11.3 |
| Lock service and log | 13.7 | 5.5 | 8.2 | 11.2 |

The rest of each profile is flat. No step of a login or an edit has over a sixth of its role's time.

**Wrong guess: that the login queue can pace a cold start.** The scenario's players all log in first, and then start to edit at once. After a power loss they all resume, and their edits wait whether or not they are admitted.

## Options

The simulator ran four seeds on one CPU, as a new JVM with much code and no idle time. Each row is one run, in core-seconds.

| Options | Program | C1 | C2 | Total |
|---|--:|--:|--:|--:|
| Defaults | 17.7 | 4.3 | 10.6 | 32.6 |
| Only C1 | 15.7 | 3.6 | 0 | 19.3 |
| C2 at nice 19 | 20.7 | 4.9 | 0.3 | 25.9 |
| `TieredOldPercentage`, `Tier3DelayOn=1` and `Tier3DelayOff=0` | 15.7 | 4.3 | 10.0 | 30.0 |
| Both | 14.6 | 3.5 | 0.2 | 18.4 |
| Both, with a third of the thresholds of C1 | 13.2 | 4.1 | 0.2 | 17.5 |

Each half had been tried alone. A low priority alone leaves hot methods in their profiling code, and the flags alone let C2 take its share. Together they equal C1 alone while the CPU is saturated, and C2 still runs once it is not.

| Nice value of C2 | Result |
|---|---|
| 19 | See below. A load that needs C2's code to fit the cores would never get it. Two elections during the recovery may also come from a compiler thread that was preempted with a lock of the JVM. |
| 8 (chosen) | C2 keeps about a tenth of a saturated core. It was chosen by that calculation. |
| Low at first, and normal later | Not built. Raising a priority needs a privilege. |
| One CPU for all C2 threads while the machine is saturated | Not built. It is reversible, but every other thread would have to avoid that CPU. |
