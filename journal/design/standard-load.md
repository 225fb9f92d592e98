# Carrying the standard load on one machine

All runs are `standard.yaml` at `one_machine` size on a 32-core virtual machine, once each. Other work ran on part of
the machine, and the load averages show how much. Runs marked * had 25 s of warm-up and 30 s measured. Few changes were
measured alone, because a run takes four minutes; [final-measurements.md](final-measurements.md) has the alternating runs.

## Roofline

| Work | Rate | Measured cost | Cores |
|---|---|---|---|
| Game rules and batching | 35,000 edits/s | 4 µs on a saturated worker | 0.15 |
| Applying deltas, three copies | 270,000/s | 2 µs on a saturated store | 0.55 |
| Frames to players | about 110,000/s | 16 µs in `send`, 30 µs on the I/O thread | 3.5 |
| Building frames, routing edits | | | 2.1 |
| Messages between servers | | a worker's wake-up runs for 450 µs | about 5 |

The edits themselves need under one core. The rest is system calls and cache misses: twelve workers at 3,000 edits/s each
spend 60-120 µs per edit, because every wake-up starts with cold caches and makes several socket calls. An edit on a
held lease needs five round trips and one fsync (2.5 ms here), so about 8 ms is the floor of the median.

## Steps

| Change | Load average | Result |
|---|---|---|
| Baseline | 50-76 | 60% of edits failed |
| Huge pages without pre-touching * | 145 | Collapse to under 1,000 edits/s; 3,951 partition moves on one gateway |
| View subscriptions move at the rate that the new store answers * | 130 | 31 moves. Still a collapse, now with idle gateways: the bots were starved. |
| Bots on their own cores * | 180-290 | 14,000-20,000 player edits/s; 73% of a bot's time at login was decoding terrain for the history |
| Bots share terrain digests; less inlining; SDK silence timeout 3 s to 6 s * | 83 | Full rate on 13 cores, with expired edits and reconnects |
| ZGC, 16 cores * | 40 | No failed edit; worst p99 560 ms; 35,146 chunk resynchronizations on one gateway |
| Shenandoah, blocks-only subscriptions, refetch without a gap, gateway cache of a third of the heap, flat nearby players, longer batch intervals * | 33 | Worst p99 72 ms; visibility 80 ms; chunk load 6,525 to 77 ms; stores 2.7 to 2.0 cores |

The collapse had three parts that fed each other. A store that lagged 150 ms lost all its subscriptions at once, which
made the next store lag. Compilers took a quarter of the cores when edits began. Clients then gave up after 3 s and
reconnected, which cost a handshake, a token check and a view each.

A refetch of an evicted chunk suspended its deltas, so in the town every refetch forced a snapshot on all viewers.

## What did not help

| Attempt | Load average | Worst p99, ms | Observation |
|---|---|---|---|
| I/O threads read every 3 ms instead of 1 ms * | about 30 | 81 | Gateways 5.96 to 5.82 cores |
| Compilation thresholds at 0.3, flush delay 65 ms | 61 | 99 | Compilers still used 3.4 cores after 40 s; visibility 104 ms |
| Only the first-tier compiler on workers and lock replicas; 12 bot shards | 90 | 115 | The first seconds' p99 fell from 5 s to 2.5 s, but workers rose from 3.3 to 4.1 cores |
| Batch intervals doubled, to 8, 10 and 4 ms | 54 | 472 | 11.3 cores instead of 13.6. The latency is unexplained. |

Pinning each process to its own cores, halfway through the last run, roughly halved the p99 of each second. The
compilers were also finishing then, so this is a lead and no result.

## Bottleneck

The servers keep 16 cores 85% busy, and their event loops wait for a core about as long as they run: 30 s against 39 s on
a gateway, and 32 s against 25 s on a worker. Machine steps, which pass no gateway, have a p99 of 25-42 ms. Next to try:

- One gateway event loop per I/O thread, which removes two thread hand-offs per edit.
- Compiler profiles from a training run, to shorten the first minute.
- Offers that do not move the recipient's record. A far trade costs up to four handovers, and could cost two.
