# Fewer and cheaper frames

## Problem

With `dense.yaml`, the four gateways used 5.5 to 5.7 of 16 saturated cores. The aim was 5 at most without saturation. In the slowest 1% of edits, most of the
time was spent in the gateway, whose event loop fell behind whenever it shared a CPU with a collector.

## Method

Unless stated, a run is a quarter of `dense.yaml`: 6,000 players, one gateway and three workers, with all servers on 5 CPUs and the bots on 3, while other work
used the rest of a 32-core virtual machine. Cores are from `schedstat`, and purposes from async-profiler. Variants alternated in slices of 5 s within one run.
Slices of one variant differ by about 0.03 cores, and whole runs by up to a fifth, because of the host.

| Cores of the quarter's gateway, before | Measured | Floor |
|---|--:|---|
| `send`, 55,000 frames/s | 0.40 | The same per frame. It is all kernel, and on loopback includes the receiver and its acknowledgement. |
| Encryption | 0.14 | About 0.11, with direct calls of the TLS library |
| Reading | 0.17 | About 0.10 for `epoll`, `recv` and decryption |
| Event loop: changes, from the notification to the frame | 0.10 | |
| View moves and snapshots | 0.07 | |
| Nearby players | 0.06 | |
| Players' requests; workers' replies and their deltas | 0.07; 0.10 | |
| Links, stores' events, scans and the rest | 0.19 | |
| Collector, at 88 MB/s of garbage | 0.13 | |

No method has more than 5% of the loop, and most samples fall on the first access to an object.

## Distant changes

A frame costs about 12 us whatever it holds, so only its **time** depends on distance: a near change is due after `flush_delay`, a distant one after up to
`max_flush_delay`, and the earlier deadline sends everything. Whole edits, versions and statuses therefore need no new rule. The plan in
[whole edits](whole-edits.md#options), to hold back single logs, was not built: it saves no frame, and adds state to each log.

| Near and distant delay, ms | Frames/s, five slices each | Frames/s on 6 CPUs, four slices each |
|---|--:|--:|
| 60, 60 | 51,500 | 57,700 |
| 60, 140 (chosen) | 49,200 | 53,300 |
| 75, 160 | | 50,300 |

**Wrong guess: 35% fewer frames.** Two things were missed. A saturated I/O thread already delays changes, so the first row is well below the 66,000 that its delay
would give by arithmetic. And a quarter of the builders share a home with 15 or more others, whose changes are near. The gain under saturation is
5 to 8% of the frames, and a mean queueing delay that is lower by about a quarter.

Two delays with backdated starts do not fit FIFO queues, so `FlushScheduler` has a timing wheel. That also removed one object per flush.

### The signal

| Option | Result |
|---|---|
| The round trip to workers, as before | Removed. It never fired in the saturated quarter, whose p99 was 104 ms. A queue that is only in the network no longer lengthens the delay or sheds players; the verdicts on slow nodes cover it. |
| The minimum queueing delay, as for credits | It stays near zero until the gateway is overloaded, which is too late |
| The loop's utilization | 0.36 with the standard load and 0.58 with the dense one. But the same standard load has cost 0.83 and 1.19 cores per gateway on two days, so no threshold separates them. |
| **The mean of the same samples**, over 4 s | Chosen. It was about a tenth of the `ack` p99: 3 ms for the standard load without steal time, and 9 to 15 for the saturated quarter. |

Distant changes start to wait at 4 ms, so a gateway spends visibility only when its acknowledgements are near their limit.

## Changes

| Change | Gain by itself |
|---|---|
| `DirectReader` decrypts a single small record and unmasks its message without the pipeline | I/O threads 0.68 cores against 0.71 |
| Passes that load the state of a round's viewers, and of a change's readers, into the cache before it is used | Event loop 0.56 cores against 0.59. In a second run, which was saturated, the loop sent 8% more frames in the same time. |
| A move visits only the rows that enter and leave the view; a status report compares bit sets first | By the profiles, 0.029 to 0.012 cores |
| Inventory changes and fragments are encoded without builders; no streams in each move and each check of a token; reused rows of nearby players | Garbage 88 to 75 MB/s, with `DirectReader` |
| One row of chunks is fetched ahead of a player who walks into new terrain | In the simulator, the row leaves in the move's own round |

## What did not help

| Attempt | Result |
|---|---|
| Encrypting a whole batch before sending any of it, after a pass over its connections | I/O threads 0.709 cores against 0.713 |
| Cache passes over a batch of workers' replies and their deltas | Event loop 0.724 cores against 0.711 |
| Fetching a row ahead in the direction of every step | Builders walk toward the edge of their homes and turn. Fetches were 2,700/s instead of 1,900, in a run whose bots were overloaded. |
| Viewers and nearby players in flat arrays | Not built. By the profile it removes one of six dependent loads of a flush, where the cache passes overlap all of them. |
| Calling `SSL_write` directly | Not built. The engine's own Java code and extra calls are 15% of encryption, 0.02 cores, and it needs a private field of Netty. |
| Shedding delayed flushes while the loop is behind | Not built. They are 18% of the loop, and a viewer waits for its next change most of the time, so 30% fewer of them would add about 70 ms of visibility. |

| Behaviour | Test |
|---|---|
| Only distant changes wait, and only under load | `DistantChangeTest` |
| An edit of near and distant chunks is whole | `PartialEditViewTest.showsEditOfNearAndDistantChunksWhole` |
| The direct path takes no part of another frame for a message | `WebSocketServerTest.keepsPartOfFrameThatResemblesMessage`, `refusesWholeMessageBetweenFragments` |
