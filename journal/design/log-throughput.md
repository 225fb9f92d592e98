# Commit log throughput

## Problem

On separate machines the log stopped at 420,000 edits/s ([scale.md](scale.md)). Below 1.5 times the tenfold load, which is
511,000, the design calls for several logs. The goal is one million.

## Roofline

An edit takes 84 bytes. At one million edits/s the leader receives 84 MB/s and sends 168 MB/s; a machine was later seen
to carry 68 and 244 MB/s at once. A replica's loop needed 0.96 us per edit on one machine, a third of it for cache
misses in the fence table. With one append in flight, the transfer, the follower's apply and the leader's apply run in
series. Their sum is about 2.5 us, which explains the ceiling and why no loop was busy.

## Runs

Each run had 8 s per rate. Runs 2 and 3 shared their machines, as did 5 and 6. Machines differ in speed by up to a
factor of two. The differences between runs 1 to 6 are therefore no proof of a change's gain. Since run 1, the synthetic
stores flush every 8 s like real ones, not every 3 s, so the log retains more.

| Run | Changes so far | Collector | p50 and p99 at 360,000, ms | Highest rate accepted in full | Accepted above it |
|---|---|---|---|---|---|
| Before | | ZGC | 90, 173 | 360,000 | 372,000-431,000 |
| 1 | A, B, C | G1 | 14, 54 | 540,000 | 598,000-751,000 |
| 2 | D, E | ZGC | 13, 52 | 540,000, less 3% | 476,000-693,000 |
| 3 | The same | G1 | 13, 79 | 750,000 | 708,000-760,000 |
| 4 | F, G | Shenandoah | 19, 84 | 875,000 | 782,000-921,000 |
| 5 | H; allocation prefetch | Shenandoah | 16, 48 | 360,000 | 475,000-561,000 |
| 6 | The same | Shenandoah | 17, 85 at 540,000 | 750,000 | 757,000-808,000 |

| | Change | Evidence |
|---|---|---|
| A | Pipelined appends | The roofline |
| B | A worker halves its bytes in flight when the leader drops requests | In overload the leader received 112 MB/s for 36 MB/s of accepted batches; now 85 for 77 |
| C | A partition's open page is not an object | Appending and feeding took 31% of a follower's loop, mostly in cache misses. Not isolated. |
| D | Stores try every follower before the leader | In run 1 nearly all stores moved to the leader, which then sent 244 MB/s |
| E | Appends of 256 KiB instead of 4 MiB; guards in arrays; compaction keeps what a healthy follower lacks | No visible gain. In run 1 a follower had dropped out. |
| F | The leader applies 256 KiB per loop iteration | In runs 2 and 3 a follower fell behind while half idle. Each acknowledgement applied another 1 MiB before the next append could leave. |
| G | Fences are prefetched in groups of 32; the feed scans an array of positions | With three prefetched lines per row, groups of 64 took 110 ns per guard and groups of 640 took 170 |
| H | A store leaves a follower that is 1 s behind | After run 4 the stores still lacked 0.7% of the bytes. With D, a follower that advanced far behind the others kept its stores. In runs 5 and 6 the stores received everything. |

Five of the six runs accepted over 511,000 edits/s when offered 540,000; run 5 accepted 489,000. Several logs were not built.

## Failures and wrong guesses

- The network was not the limit, so neither compression nor a smaller encoding was built. The synthetic deltas are zeros,
  and compressing them would have shown a false gain.
- Fewer, larger buckets in the fence table were slower: 150 against 105 ns per guard with 1,024 instead of 8,192.
- Prefetching the next slot as well was slower too: 130 ns with two lines and 170 with three, against 105 for the row alone.
- A first attempt at run 1 failed, because a new machine needs 35 s to touch a 6 GiB heap.

## Open

- One million edits/s. In the leader's loop, the fence table takes about 30%, copies 13%, and TLS and sockets 18%.
- Run 5 is unexplained. A follower fell behind while half idle, and some stores moved to the leader. Its machines were
  new, so a growing page cache may have slowed the disks. In run 6 no loop was over 84% busy at the ceiling, which also
  suggests the disks. Snapshots double their writes.
- Near the ceiling, the slowest follower often falls behind until it needs a snapshot. The leader does not slow down for it.
- At standard load the cost is per round, and its profile is flat: sends 20%, the log's writer thread 24%. Lock followers
  no longer get commit notices, and none is sent while an append is due. That gain was not measured.
