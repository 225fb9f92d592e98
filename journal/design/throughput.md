# Peak edit throughput

## Problem

The [first comparison](compare.md) gave 167,000 `town` and 26,000 `spread` edits/s. The goals are 10 times unbatched
PostgreSQL (133,000 and about 200,000) and twice its batched rate (over 540,000 and 256,000). Only the first of these
four is met. The [second pass](#second-pass) has the latest figures.

| Edits/s at p99 under 100 ms | Before | After | Limit now |
|---|---|---|---|
| `town`, 4 workers | 167,000 | 232,000 | One worker loop, 90-98% busy |
| `spread`, 4 workers | 26,000 | 92,000 | Latency; 109,000 at a p99 of 167 ms |
| `spread`, 2 workers, pre-touched heaps with huge pages | Not run | 102,000 | Latency |
| `spread`, 1 worker, the same heaps, 12 cores, without the last change | 64,000 | 161,000 | The worker loop |

Each figure is one run with 2.5 s levels. The "before" runs had default heaps, a load average of 60 to 135 instead of
about 20, and at most 16 edits per frame instead of 32 in `town`. The ratios therefore overstate the code's gain, and
the `town` gain may be mostly that. An alternating run of the old version failed in the measuring script and was not repeated.

## Roofline

| Hop | Cost per edit | Ceiling in edits/s |
|---|---|---|
| Worker logic without sockets | 1.5-2 us in `town`; 3.6 us in `spread` without handovers | 570,000; 280,000 |
| Worker loop in a cluster | About 4 us in `town`; 5.3 us in `spread` without handovers | 250,000; 190,000 |
| Worker loops with handovers | 0.67 grants and 22 us with 4 workers, so about 25 us per handover | 180,000 |
| Log replica's loop | 1.8 us in `town`; 2.8-4.5 us in `spread` | 550,000; 220,000-360,000 |
| Store's loop, with 3 stores | 1.7 us in `town`; 2.7-5.4 us in `spread` | 590,000; 185,000-370,000 |
| One disk, 1.1 GB/s | 360 bytes, written up to 12 times: 3 logs and their snapshots, 3 RocksDB logs and their flushes | 250,000 or more |

So `town` cannot reach twice batched PostgreSQL with one loop per town, nor with all replicas on this disk. In `spread`,
an edit that needs a handover waits 17-18 ms: lock commits and a fence commit of 3-5 ms each. Worker collections pause
for another 17-20 ms.

## Changes

"Worker" is thread CPU time per `spread` edit against instant fake services, without handovers. The two figures are
the medians of two runs, with all versions running at once. It started at 5.0 and 5.1 us.

| Change | Own gain |
|---|---|
| Sorted arrays instead of trees in a resource; custom data overwritten in place | Worker 5.0, 5.1: none. Kept because prefetching needs the short pointer chains. |
| A lease use writes only a timestamp; one reused delta buffer; cheaper link counting | Worker 4.0, 4.2. Allocation 5.2 to 3.9 KB per edit. |
| A player's queued edits request their leases on arrival | Worker 4.1, 4.2. Not isolated in a cluster; with the earlier changes, the next one and huge pages, 256 players with 16 edits each went from 35,000 to 64,000 edits/s. |
| Stores and the log prefetch in groups; checkpoint rows are sorted | Not isolated. All store changes together, in `ChunkStoreBenchmark`: 1.50 to 1.33 cores at 800,000 deltas/s, and 0.44 before and after at 90,000. |
| Workers prefetch arriving edits, and run up to 32 of one player in a row | Worker 3.5, 3.7 |
| Audit blocks in RocksDB blob files | The three stores' RocksDB threads in `town`: 1.0-3.9 cores before, 0.8-1.7 after. The scrubber now has to read the audit rows. |
| One early revocation message per holder and batch, also for large contended batches | Not isolated |
| A player's backlog is prefetched again; ids and guards in primitive arrays | Worker 3.6, 3.6, but that test has no waits. No gain was shown in a cluster either. |

## Failures and wrong guesses

- Prefetching the next 16 edits of the run queue gained under 10%, because admission had already taken the first miss.
- No change measurably sped up `town` logic. Its 30 chunks stay in the CPU cache, and its profile is flat.
- `-XX:MaxTenuringThreshold=1` did not shorten the workers' pauses: 94,000 against 102,000 edits/s.
- Less inlining and a 64 MiB young generation made no difference above the noise. ZGC without huge pages cost about 25%.

## Not tried

- Sending a resource's image with its lease, which would save the store read.
- Leaving unflushed records out of the log's snapshots, which would save up to a quarter of the disk writes.
- More than three stores, which `--chunk-stores` allows.

## Second pass

| Edits/s at p99 under 100 ms, 16 cores, 4 workers | 823ed63 | Without the last two changes | With them |
|---|---|---|---|
| `town` | 205,000 | 319,000 | 324,000 |
| `spread` | 114,000 | 194,000 | 221,000 |

The new figures are single runs at a load average of 40 or more, with half-size heaps, and did not alternate with 823ed63.
`spread` still misses 10 times unbatched PostgreSQL (276,000), and both miss twice its batched rate. One worker loop
limits both, at 3.1 and 4.5 us per edit. The next limits in `spread` are a store's loop and the 16 cores, both near 300,000.

"Logic" is a worker's CPU time per edit against fake services, for `town` and `spread`. Repeats differ by up to 30%.

| Change | Evidence | Own gain |
|---|---|---|
| Leases and store entries hold a number instead of a reference to their batch | G1 paused a worker for 88 ms | Logic with G1: 1.7 and 4.1 to 1.8 and 2.4 us. None with Shenandoah. |
| The planner gives all areas to one worker while handovers dominate | Each of 4 workers spent 5.5 us per edit of the cluster; one worker alone 5.3 | Grants per edit fell from 0.67 to under 0.001 |
| A player's later edits are decoded and prefetched at their turn, one level of references at a time | Under a backlog every edit was prefetched twice, 22% of the loop | With smaller changes, logic under a backlog: 3.7-4.2 and 5.8-6.5 to 2.3-3.0 and 4.4 us |
| Consecutive edits of a player share their actor | 2.3% of the loop was cache misses on permissions | Not isolated |
| A busy partition flushes early | The log kept 8 s of a town's records, and wrote them to every snapshot | Not isolated |
| Direct calls for frequent mutations | Encoding was 12% of the loop | Logic 3.0 and 4.4 to 2.9 and 3.6 us, in one run |
| `-XX:AllocatePrefetchInstr=3` and a distance of 512 | An edit allocates 4 KB | Logic 1.9-2.1 and 3.6-4.1 to 1.7-2.0 and 2.7-2.8 us. No prefetch at all: 2.3 and 4.0. |
| A lease contains its token and times of use | Each was a separate cache miss | Not isolated |

With the JVM's default inlining, logic took 1.8-1.9 and 2.4-3.2 us instead of 1.9-2.1 and 3.6-4.1. The launcher keeps its
lower limits, which shorten the warm-up.

Consolidation is no way to scale: with 12 workers, one would have more work than each has with handovers, so the planner
leaves them alone. The handover cost of 7 edits is an estimate: 25 us, against 3 to 4.5 for an edit. Near 300,000 edits/s
every area of `spread` would count as hot, so a hot area now also needs 0.1% of all edits.

The check of the workloads found one inequality. Wildhearth's players sent 16 edits in a row from one area, while every
PostgreSQL edit had a new player. Both now get the same sequence, so PostgreSQL's earlier `spread` figures may be too low.
