# A cost for CPU work in the simulator

## The problem

Callbacks took no simulated time, so a simulated cluster had unlimited capacity. On real processes, three times the capacity left 9% of it as
goodput, and no seed could show that. Throttling a node by pauses does not help: all the work of a pause completes at the instant of the resume.

## The model

Each node has one core. A callback runs atomically at its start, and then keeps the core busy for its cost. The node's clocks, and the messages and
timers of the callback, include the cost so far. Events that find the core busy wait in the order of their due times.

| Cost | Value | Source |
|---|--:|---|
| Message, at each end | 15 µs | A send took 16.6 µs and a receive 9.7; a message between nodes 56 for both ends, with wake-ups |
| Callback | 2 µs | Estimate |
| Byte, at each end | 20 ns | Estimate |
| Read of the monotonic clock | 3 µs | Estimate; it stands for the work on an edit, a step or a frame |

Tests multiply these by 40, so that 1,000 edits/s saturate a role, and a simulated overload takes a few seconds. The model finds queueing
failures. It predicts no real capacity, and it has no collector, compiler, I/O threads or cache misses.

## Options

| Option | Result |
|---|---|
| The host's real time for each callback | Not tried: seeds would not replay. |
| Messages and bytes only | Not tried. `RunQueue` would see no time pass within a slice, so a worker's backlog would never be in its run queue, where it is measured. |
| An interceptor that charges for each edit | Not tried. It changes the engine's path, and misses the many tests that bring their own rules. |
| A cost for each clock read (chosen) | Needs no hook in the servers, and every time slice ends by itself. A change that adds clock reads lowers the simulated capacity. |
| Waiting events in the order of their scheduling | Not tried. A connection schedules one delivery at a time, so a timer would wait for one message of each connection, and not for the backlog. |

Without costs, no event waits and none is added, so the other seeds' runs are as before. The seeds with costs are drawn from a separate source for the same reason.

## What it shows

120 players, 6 s of load, before any admission control. Goodput is in edits per second that are saved within 1 s.

| Offered | 500 | 750 | 1,000 | 1,500 | 2,000 | 3,000 | 6,000 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Gateways 40 times slower | 513 | 765 | 1,019 | 269 | 125 | 51 | 40 |
| Workers 40 times slower | 513 | 765 | 764 | 292 | 179 | 94 | 19 |

A wrong guess: workers that are 150 times slower saved 3 of 500 edits/s, which is too far from the intended operating point for a test.
At 4,000 edits/s for 15 s, `CpuOverloadTest` got a goodput of 22 with slow gateways and 20 with slow workers, and some players saved nothing.
