# Why the peak of `compare` fell

## Problem

Version 0.1.0 saved 297,000 edits/s in `town` and 207,000 in `spread`. At cc4476be it was 131,000 and 77,000. **The loss is explained only in part, and was not removed.**

## Method

`compare` ran on ten reserved cores of a busy 32-core machine, with levels of 2 to 3 s. Each thread's `schedstat` was read every 3 s. Most runs kept their data in memory, because stalls of the
shared disk had cut some levels to a fifth. Each row is one run unless stated, and equal runs differ by about 15%.

## The bottleneck

It is the town's worker in both versions. Its loop runs for 70 to 85% of the time, and waits for a core for 10%. No other loop is above 45%.

| Commit | Edits/s at 8,192 to 16,384 outstanding edits | The worker's loop, µs per edit |
|---|--:|--:|
| 208c733, two runs | 247,000 to 303,000 | 2.8 |
| 7a7c5001 | 265,000 to 286,000 | 3.1 |
| 23dba4d2, with regions, effects in replies, old values, interceptors and named records | 136,000 to 157,000 | About 4.2 |
| ea34ef7d (0.3.0) | 157,000 to 178,000 | About 4.3 |
| 0aa478fa | 80,000 to 124,000 | About 4.8 |
| f0180737 | 106,000 to 134,000 | About 5 |
| 5ac981fa, several runs | 114,000 to 147,000 | About 5 |

In the third to fifth rows, the stores' first touches of their heaps also saturated the ten cores, so those rates are too low. The largest step precedes credits, the deferred compilation and the elastic intervals.

## Suspects

Each was switched off by itself at 5ac981fa.

| Change | Edits/s | Conclusion |
|---|--:|---|
| None | 114,000 to 147,000 | |
| No credits, with `admin` tokens; two runs | 112,000 to 159,000 | At most a tenth |
| The same, and the JVM's own tiering policy | 133,000 to 147,000 | No effect; 2% of the loop's samples are in C1 code |
| The same as the second row, without pinning or short time slices | 127,000 to 151,000 | No effect |
| Batches of at most 200 KB instead of 1 MiB | 133,000 to 146,000 | No effect |
| The JVM's default inlining on workers | 137,000 to 153,000 | At most a tenth |
| Pre-touched heaps, as in the runs of 0.1.0 | 109,000 to 129,000 | No effect |
| Heaps as large as those of 0.1.0 | 91,000 to 110,000 | Worse, through first touches |
| Deltas without old values | 149,000 to 159,000 | **About 15%**, and half of the log's bytes |

The elastic intervals were not switched off.

## Where the time goes

The profiles of both versions are flat, and have nearly the same shape. Every part takes longer. These are ns per edit, from the shares of one profile each:

| Part | 208c733 | 5ac981fa |
|---|--:|--:|
| The rule, with its transaction | 620 | 1,080 |
| Encoding deltas and closing batches | 480 | 1,000 |
| Decoding and declaring the edit | 190 | 320 |
| Messages, TLS, sockets and replies | 840 | 1,350 |
| Queues, routing and the rest | 670 | 1,250 |

Each change now carries the 200 bytes that it replaced, for undo. Byte arrays are 47% of the worker's allocation, and an old value is copied seven times before it reaches TLS. PostgreSQL saves no such value.
The rest is spread over checks that features added: more clock readings per edit, lookups of leases for terrain failures and of the area's owner, and preconditions. None has over 4%.
That even unchanged code is slower suggests misses in the CPU caches, which this machine has no counters to confirm.

In `spread`, 0.1.0's planner gave all areas to one worker. That was [removed on purpose](pacing.md#all-workers-carry-load), so four workers again make 0.67 handovers per edit, and saturated the ten cores at about 50,000 edits/s.
With `--workers 1`, 208c733 saved 129,000 to 153,000 at about 5 µs per edit, and 5ac981fa 48,000 to 63,000 at about 10. That loop also waited for a core for a quarter of the time, and two
cores went to collectors and RocksDB. No switch was tried on this workload.

## The load levels

The peak is the best level with a p99 of at most 100 ms. All pipelined levels of `town` had come within 15 ms of that limit or above it, and a run that missed them all reported 44,000.
A level of 768 players with six edits each replaces that of 2,048, whose p99 was over 250 ms. It gave 114,000 at 87 ms in a run in which the others missed the limit. This changes the measurement, not the product.

## What stands in the way

- One loop runs a town. Moving encoding, TLS and sockets to a second thread would free about a quarter of it.
- At 130,000 edits/s the replicas and stores write 750 to 950 MB/s, and the disk takes about 1,100. So twice PostgreSQL's rate also needs fewer bytes. An old value that an earlier delta of
  its batch has written could be a reference, which needs a new format.
