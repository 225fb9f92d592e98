# Fewer and cheaper frames

## Problem

With `dense.yaml`, the four gateways used 5.5 to 5.7 of 16 saturated cores. The aim was 5 at most without saturation. In the slowest 1% of edits, most of the
time was spent in the gateway, whose event loop fell behind whenever it shared a CPU with a collector.

**The aim is missed.** A quarter of that load went from 1.50 to 1.40 cores, which is 5.6 for the whole.

## Method

Unless stated, a run is a quarter of `dense.yaml`: 6,000 players, one gateway and three workers, with all servers on 5 CPUs and the bots on 3, while other work
used the rest of a 32-core virtual machine. Cores are from `schedstat`, and purposes from async-profiler. Variants alternated in slices of 5 s within one run.
Slices of one variant differ by about 0.03 cores, and whole runs by up to a fifth, because of the host.

| Cores of the quarter's gateway, before | Measured | Floor |
|---|--:|---|
| `send`, 52,000 frames/s | 0.38 | The same per frame. It is all kernel, and on loopback includes the receiver and its acknowledgement. |
| Encryption | 0.13 | About 0.11, with direct calls of the TLS library |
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
| The round trip to workers, as before | Removed. It did not fire in the saturated quarter, whose p99 was 104 ms. A queue that is only in the network no longer lengthens the delay or sheds players; only the verdicts on slow nodes react to it. |
| The minimum queueing delay, as for credits | It stays near zero until the gateway is overloaded, which is too late |
| The loop's utilization | 0.36 with the standard load and 0.58 with the dense one. But the same standard load has cost 0.83 and 1.19 cores per gateway on two days, so no threshold separates them. |
| **The mean of the same samples**, over 4 s | Chosen. It was about a tenth of the `ack` p99: 1.9 to 3.4 ms for a quarter of the standard load at a p99 of 31 ms, and 7 to 15 for the saturated one. The thresholds were not checked at full size, or with `crowd.yaml`. |

Distant changes start to wait at 4 ms, so a gateway spends visibility only when its acknowledgements are near their limit.

## Changes

| Change | Gain by itself |
|---|---|
| `DirectReader` decrypts a single small record and unmasks its message without the pipeline | I/O threads 0.68 cores against 0.71, measured on its prototype |
| Passes that load the state of a round's viewers, and of a change's readers, into the cache before it is used | Event loop 0.56 cores against 0.59, measured on their prototype. In a second run, which was saturated, the loop sent 8% more frames in the same time. |
| A move visits only the rows that enter and leave the view; a status report compares bit sets first | By the profiles of two runs, about 0.015 cores |
| Inventory changes and fragments are encoded without builders; no streams in each move and each check of a token; reused rows of nearby players | Garbage 88 to 75 MB/s, with `DirectReader` |
| One row of chunks is fetched ahead of a player who walks into new terrain | Not measured alone; see `chunk_load` below. It **costs** a quarter more fetches in the first two minutes, 2,600/s against 2,100. |
| A view finds its stale chunks by area | See below |

### Stale partitions prolonged an overload

In one run a store lagged, and partitions became stale and current again many times a second. Each change made every viewer compare all 169 chunks at its next
frame. That was 0.17 of the loop's 0.75 cores, and the median `ack` rose to 38 ms. A viewer now asks once for each of its nine areas at most, and visits only the
chunks whose status changes. The next run had a median of 15 ms, but its profile shows no stale partitions, so the gain is known only from those counts.

## Results

Each column is one run. The dense pair is an hour apart, and also differs by the [pacing rule](pacing.md) and other work. The standard pair ran back to back, and differs
only by these changes. All four had 5 CPUs.

| | Dense quarter, before | After | Standard quarter, before | After |
|---|--:|--:|--:|--:|
| Gateway, cores | 1.50 | 1.40 | 0.93 | 0.88 |
| Frames/s | 54,600 | 48,700 | 26,800 | 26,900 |
| `ack` p50; worst p99, ms | 18; 104 | 15; **281**\* | 9.8; 27 | 11.1; **37** |
| `chunk_load` p50; p99, ms | 16; 150 | 9; **264**\* | 5.7; 52 | 5.4; 43 |
| Visibility p99, ms | 157 | **230**\* | 63 | 64 |
| Steal time on the 8 CPUs, cores | 0.03 | 0.02 | 0.30 | 0.78 |

\* Two seconds had a p99 of about 400 ms, at about the time at which the profiler attached to the gateway. The typical second's p99 was 55 to 60 ms.

| Cores of the dense quarter's gateway, after | Measured | Floor |
|---|--:|--:|
| `send` | 0.38 | 0.38 at this number of frames |
| Encryption | 0.13 | 0.11 |
| Reading | 0.16 | 0.10 |
| Building frames, with snapshots and nearby players | 0.22 | 0.12 |
| Workers' replies and stores' events, with their deltas | 0.18 | 0.10 |
| Players' requests | 0.07 | 0.04 |
| Links, scans and the rest of the loop | 0.14 | 0.08 |
| Collector | 0.13 | 0.03, with a heap that needs a cycle only every 20 s |

The floors of the loop are estimates. They sum to 0.96 with the others, or 3.8 for the whole load. What remains to try, in the order of expected gain: a larger
heap for gateways; decoding requests and terrain without temporary objects, which are a quarter of the garbage; one lookup instead of three for each delta;
a cache that evicts explorers' terrain before builders' chunks; waking a loading viewer when its chunks settle, instead of every 15 ms.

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
| Exactly the chunks of lagging partitions are stale | `StalePartitionTest` |
| An edit of near and distant chunks is whole | `PartialEditViewTest.showsEditOfNearAndDistantChunksWhole` |
| The direct path takes no part of another frame for a message | `WebSocketServerTest.keepsPartOfFrameThatResemblesMessage`, `refusesWholeMessageBetweenFragments` |
