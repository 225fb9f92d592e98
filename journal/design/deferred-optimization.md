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

## Real processes

Each row is one run. The first two had a quarter of the load, 14 nodes on six cores, and under 0.05 cores of steal time; both were invalid for generator lag. The others had the standard load on 16 cores of an idle machine.

| Variant | Cold start: failed | Last failed edit after a total power loss | C2's cores |
|---|--:|--:|--:|
| A quarter, unchanged | 0 | Over 54 s | 1.4 to 1.9 |
| A quarter, the flags and nice 19 | 0 | 18 to 22 s | 0.3 to 1.2 |
| Standard, unchanged (9a9c86ec) | 0.027% | Under 40 s | 3.7 to 4.7 |
| Standard, unchanged, with 1.2 cores of steal time | 0.89% | Over 54 s | 4.5 |
| Standard, the flags, nice 8, and stores that open at the normal priority | 0.26% | Under 36 s | 2.5 to 3 |

The standard load reached 18,000 edits/s about 12 s sooner after the loss. So the recovery is faster, and **the cold start is not**: its p99 fell below 600 ms after 18 s with and without the change, and in the next 18 s it was 124 to 576 ms instead of 70 to 176, while C2 caught up.
All five runs had clients that [left an overloaded gateway](refusals.md#a-dead-gateway). With free CPUs, 40 seeds of the simulator took 69.5 and 67.2 core-seconds with the flags, against 67.6 and 65.1, so the final code may be up to 3% slower.

## Other changes

None was measured by itself, and the last two not at all. The one run that included the second had 7.7 cores of steal time.

| Change | Evidence |
|---|---|
| A store opens its database at the normal priority, and then lowers RocksDB's threads | Stores started 2 to 9 s after the last other node, and no login completes without them. |
| Handshake threads have the normal priority until new players wait | In the first row, a gateway's two threads ran for 0.1 s and waited for 1.8 s of each second, for 20 s. |
| While edits queue, 8 resumed players load distant chunks at a time, instead of 64, or of all after 10 s | The deferral ended while the backlog of edits drained. |

## What stands in the way

- The cores are saturated by work that is flat, and C2 still takes a sixth of them. Nice 19 was not run at full size.
- In the first row's cold start, the slowest 1% waited 2.6 of 2.9 s in workers' queues. A worker's loop ran for 20 to 30% of the time, and waited for a core for 50 to 70%.
- Machines keep their full rate while edits wait for cores, unless their own worker has a backlog. They are a quarter of the commits.
- A new gateway can be judged slow, and then sends all its players to the others, which are as new. That happened in the second row.

## Timing constants

A search of the servers and the platform for constants that are a `Duration` or have a unit of time in their name finds 310 in 0.3.0, 366 before the changes to credits, and 381 with entities.
`EditCredits` has five instead of six. No further family was deleted: [credits](credits.md#what-was-to-be-deleted) has the reasons for those that remain.
