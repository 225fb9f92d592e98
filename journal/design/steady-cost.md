# Where the standard load's cores and memory go

## Problem

The standard load used about 10.5 cores and 56 GiB on one machine. The aim was 8 cores and 16 GiB. **It is missed, and this
work did not lower the cores.** It made the load fit in 16 GiB, and found a fault in the heap reservation.

All runs are of `standard.yaml` or `lean.yaml` at the one-machine size. The servers had 16 cores to themselves, and the bots shared theirs
with builds. Unless stated, the build is 3555b101 and a figure is from one run.

## Roofline

There are 35,400 edits and machine steps a second, and 3.2 frames to players for each. A message needs a `send` at about 12 us on
[loopback](fan-out.md#roofline), a `recv` at 3 us, and 3.5 us of TLS at each end. Wake-ups are the scheduler's count for all threads, over 15 s.
Cycles are time at 2.6 GHz, because the machine has no hardware counters.

| Role | Messages sent per edit | Wake-ups per edit | Cores for sending them | Measured cores | Cycles per edit |
|---|--:|--:|--:|--:|--:|
| Gateways | 3.35 | 0.21 | 1.84 | 4.35 | 319,000, or 100,000 per frame |
| 12 workers | 0.48 | 0.35 | 0.26 | 2.84 | 208,000 |
| Stores | 0.05 | 0.11 | 0.03 | 1.83 | 134,000, for three copies |
| Lock service | 0.37 | 0.31 | 0.20 | 0.99 | 73,000 |
| Commit log | 0.22 | 0.24 | 0.12 | 0.98 | 72,000 |

Profiles are 15 s of async-profiler with kernel frames:

| Threads | Cores | Largest parts |
|---|--:|---|
| Gateways' I/O | 2.7 | `send` 54%, encryption 17%, reading 19% |
| Gateways' loops | 1.9 | Building frames 32%, applying deltas 14%, sockets to nodes 14%. No method has over 5%. |
| Workers' loops | 2.7 | Running edits 21%, of which rules 9%; sending 17%; `epoll_wait` 10%. No Java method has over 4%. |
| Stores' loops | 1.3 | Applying the feed 63%, checkpoints 8%. The samples fall on first accesses to objects. |

Only the gateways' I/O threads are near their floor. A worker's loop wakes 890 times a second, for 250 us each. By the periods in the code,
its ticks, lag timer, heartbeats and checks are about 100 of those, and are the short ones, so they were not merged.
Metrics, file polling, the pinner and the collector's control threads take 0.16 cores in all workers together.

## Fewer wake-ups

Five variants alternated in slices of 5 s for 130 s, through a temporary patch. The p99 is that of builders' block edits.

| Variant | Cores | p99, ms |
|---|--:|--:|
| Defaults | 10.9 | 38 |
| No loop pinning | 12.2 | 61 |
| Feed, views and commit notices every 8 ms, and stores read every 3 ms | 10.9 | 44 |
| Workers' batches every 10 ms, and gateways' every 8 | 10.4 | 57 |
| Gateways read and write every 4 ms | 10.5 | 42 |

The guess was that doubling a timer would nearly halve its role's cost. It saves at most 5% of the cluster's, and each costs latency,
so none was adopted. With 12 workers, most of the time follows frames and cache misses per edit, and not batches.

## Tuning mechanisms

| Mechanism | Evidence | Decision |
|---|---|---|
| Loop pinning | 1.3 cores and 23 ms, above | Kept |
| `HeapReservation` | [A run without it](garbage-collectors.md#memory-without-a-setting) | Kept, and corrected |
| `CachingTrustManager` | [Alone](handshakes.md#options), 1.76 ms per handshake against 2.46 at the median, with overlapping ranges | Kept |
| Intervals that grow with the cluster | [Each alone](batch-timers.md#intervals-that-grew-with-the-cluster) | Three kept, two deleted |
| Thread priorities | [Shorter wake-up delays, but no proven gain at full load](scheduling.md#priorities). Not measured again. | Kept, undecided |

## The reservation committed the wrong pages

Every heap but the lock replicas' became wholly resident, although a worker has about 100 MB of live data in 1 GiB. `HeapReservation` assumed that
Shenandoah allocates from the low end. `/proc/self/pagemap` showed a test program on JDK 25 using only the high end. The reservation then
held pages that were never used, and event loops still took the first touch of those that were.

The first fix assumed the high end. Its test, in a new JVM, found the allocations at the low end, so the collector uses either.
`HeapEnd` now follows each end by reading the pages that it has committed, since an unused page has only zeros.

A program with a peak usage of 285 MB in a 1 GiB heap had 50 of 64 sampled pages resident before, and 33 and 34 afterwards, in two runs each.
With the fix, `tenfold.yaml` still held 54 GiB, so it does not make a large heap small. Its effect on latency was not isolated.

## 16 GiB

The default weights give workers heaps of 202 MiB, and gateways and stores 808. On **16** cores the standard load then stayed within
15.2 GiB, but never recovered from its cold start: 84% of the edits failed, and collectors took 2.8 cores in workers, 1.6 in stores and 0.8 in gateways.
With a quarter of the load and of the world on a quarter of the gateways and workers, on busy cores, heaps after a cycle held mostly 80 to 150 MB in workers,
330 to 490 in the gateway, 190 to 370 in stores, 60 to 130 in log replicas and 30 in lock replicas.

Heaps of 290 MiB for workers, 760 for gateways, 870 for stores, 260 for log replicas and 160 for lock replicas then met every limit on 16 cores: a worst p99 of
23 ms, on 7.7 cores and in 15.0 GiB. That run also had a later build with the corrected reservation, and a quieter host, so the weights' own gain is
not isolated. The stores' collectors still took 0.6 cores. The launcher's weights for a machine with more than four workers now give about those heaps.
