# One pacing rule, and what makes the tail

`standard.yaml` had a median of 12 to 16 ms and a worst p99 of 43 to 53, against a goal of 25. An edit passed seven timers before its
acknowledgement, a trade four more, and messages between nodes took 2.6 of 12 cores.

## What makes the tail

One run of `standard.yaml` at 0aa478fa with switches, on an idle 32-core machine with 0.01 cores of steal time, measured for 360 s. Each sampled
edit's stages were joined with every node's collector log, and with each thread's `schedstat`. Times are in ms.

| Unchanged code | `player_link` | `worker_link` | Worker's queue and timer | Lease | Probe | Log | Total |
|---|--:|--:|--:|--:|--:|--:|--:|
| Median, without a lease wait | 5.2 | 3.8 | 0.7 | | 1.0 | 3.2 | 14.4 |
| Slowest 1% of those | 23 | 24 | 2 | | 2 | 5 | 57 |
| Median, with a lease wait | 5.1 | 2.8 | 0.6 | 4.7 | 1.0 | 3.1 | 17.7 |
| Slowest 1% of those | 19 | 21 | 2 | 11 | 3 | 5 | 62 |

**The tail is the gateways' event loops,** which both links include. It is not fsyncs, timers or handovers: the guess that trades set the p99 was
wrong, since edits that wait for no lease have a p99 of 44 ms, and those that wait have 48. It comes in episodes of 200 to 600 ms. Of all periods
of 200 ms, the worst 5% held 75% of the slowest edits.

| Collecting | Share of the time | p50, p99 without a lease wait |
|---|--:|--:|
| No node | 71% | 13.2, 35 |
| Only gateways | 4% | 16.3, 61 |
| Only stores | 14% | 16.5, 61 |
| Only workers | 11% | 14.9, 42 |
| Only lock or log replicas | 2% each | 14.7, 35; 14.8, 39 |

Pauses are short: nine in ten take at most 2.1 ms. A store is not on an edit's path, so its cycles act through the run queues. Nodes that start
together also collected together, every 20 s. At a quarter of the load, samples of all CPUs showed two kinds of episode at the gateway: its loop
got 25% of a CPU beside collector and compiler threads, where it needs 35%; or it needed 70% for 200 ms, while the compilers were busy.

### Once a second

Sorting edits by their offset within the second showed another cause. At a quarter of the load on four cores, edits of one 80 ms period in each
second had a median of 26 to 36 ms instead of 13 to 15. That is when `bench` scraped all nodes at once. Each node took about 3 ms to answer, and the
coordinator, which is not confined to the bots' processors, parsed all answers.

| Change | Own effect |
|---|---|
| The operations port's thread has background priority, and is not pinned | `probe` and `commit_log` rise less in that period, to 1.6 and 2.6 ms instead of 4.0 and 4.1; separate runs. The gateway's links still rise as much. Removed again, because it also delays status requests on a saturated machine; 5890a17c has it. The later runs of this page include it. |
| `bench` spreads its scrapes over 0.35 s, as Prometheus does over its interval | Alternated on five cores: the period's p50 and p90 fall from 14 and 30 ms to 9 and 12, like any other. The p99 without a lease wait falls from 26 to 20. With one, it was 28 and 31. |
| The gateway's checks of timeouts (5 ms a second for 3,000 players) and its review of regions take 500 and 50 ms, instead of sharing 20 ms with two other scans | Not isolated |

**The second row changes the measurement and not the product,** so compare versions with the same `bench`.

## The rule

`Pacer` has it, and [the manual](../../docs/worker.md#batches) lists its users. It replaces `BatchTimer`, `SlotTimer`, the vote for a main
gateway and the table of urgent actions ([batch-timers.md](batch-timers.md)). An edit still waits once, but now always at the worker, where
that wait overlaps a handover. The worker usually closes a batch when the previous one commits, and so needs no wake-up for a timer.

Nine variants alternated in that run, in eight slices of 5 s each. Cells have p50, p90 and p99 in ms. Collections fall unevenly into the
slices, so the p99 varies by 10 ms and the cores by 0.3 between equal variants. Read the first two figures.

| | Variant | No lease wait | Lease wait | Cores |
|---|---|---|---|--:|
| 1 | Unchanged | 13.9, 23, 44 | 17.0, 28, 48 | 11.6 |
| 2 | 1, and time slices of 0.3 ms for all loops but the stores' | 13.7, 23, 51 | 16.5, 28, 59 | 12.0 |
| 3 | 1, with batches that follow the answer, and no timers in a handover | 14.0, 22, 44 | 16.3, 26, 47 | 11.7 |
| 4 | 3, with feeds, views and commit notices every 10 ms, and stores that read every 3 ms | 14.4, 22, 37 | 16.9, 27, 43 | 11.7 |
| 5 | 4, and the time slices | 13.5, 20, 38 | 15.5, 24, 44 | 11.7 |
| 6 | 5, and players' input wakes the gateway's loop | 12.5, 19, 37 | 14.1, 22, 43 | 11.8 |
| 7 | 5, without pinning | 13.3, 22, 46 | 15.0, 27, 59 | 12.8 |
| 8 | 5, with batches every 4 ms, and workers and replicas that read every 0.5 ms | 14.9, 21, 43 | 18.0, 26, 47 | 11.5 |
| 9 | 5, with Raft rounds that follow the answer within 0 (lock) and 1 ms (log) | 13.5, 22, 56 | 15.6, 25, 58 | 12.1 |

Row 6 was adopted, with feeds and commit notices every 8 ms, and without paced reads in stores. The rule by itself (row 3) gains only 0.7 ms for
trades, and nothing for other edits; it is simpler at the same cost. Pacing the reads of replicas loses 1.4 to 2.5 ms for 0.2 cores. Faster Raft rounds
cost 0.3 cores and gain nothing, so both groups use 1.5 ms.

A transfer of a fence used to leave at the grant, just before its edit's batch, and so started the Raft round that this batch then missed. It now
leaves with the batch, or after 5 ms. Only its time changes: the log already had to accept any delay, and it still precedes every batch that depends on it.

At first the gateway's interval was a fixed 1 ms. Two cases of `CpuOverloadTest` then missed their limits by under 1%, because saturated nodes got more and
smaller messages. It now follows the fastest worker's round trip.

The final code, with one change at a time, alternated at a quarter of the load on five cores, with 0.17 cores of steal time. Cells have p50 and p90 in ms.
Stalls of the shared disk set the p99, which was 19 to 27 without a lease wait, and 20 to 54 with one. Cores vary by about 0.1.

| Variant | No lease wait | Lease wait | Cores |
|---|---|---|--:|
| Defaults | 9.2, 12 | 10.5, 14 | 3.12 |
| No short time slices | 9.7, 15 | 10.9, 17 | 3.03 |
| Feeds every 2 ms and commit notices every 3, as before | 9.1, 12 | 10.4, 14 | 3.20 |
| Raft rounds every 3 ms (lock) and 2.5 ms (log) | 9.8, 13 | 11.9, 16 | 2.87 |
| `worker.batch_interval: 5ms` | 9.8, 13 | 9.9, 14 | 2.93 |

So the last two settings each trade about 0.5 ms for 7% of the cores, and suit a cluster that is short of processors.

`HandoverBenchmark` simulates 60 workers with one-way delays of 0.7 to 1.3 ms, and immediate acceptances. These are p50 and p99 in ms, for seed 1:

| Version, gateways per worker | Acceptance | Trader's block edit | Other block edit | Messages per edit |
|---|---|---|---|--:|
| 0aa478fa, one | 22.9, 34.4 | 17.0, 34.6 | 16.6, 21.7 | 6.41 |
| The rule, one | 22.6, 32.6 | 18.1, 25.4 | 17.7, 22.9 | 6.57 |
| 0aa478fa, two | 24.4, 37.9 | 18.7, 32.3 | 18.1, 24.7 | 6.73 |
| The rule, two | 22.8, 32.2 | 18.1, 25.0 | 17.7, 23.0 | 6.85 |

So the main gateway was worth 1 ms to ordinary edits on a large cluster, and the rule sends 2% more messages. It was not timed on separate machines.

## The result at full size

**The goal is missed.** A quarter of the load on five cores passed with a worst p99 of 24.5 ms. But one run of `standard.yaml`, at 7be9a1db with the stores'
encoded cache, **failed**: a median of 15.5 ms, a worst p99 of 75, a visibility p99 of up to 148, and 13.4 cores. All invariants held. It had 0.12 to 0.27 cores
of steal time, and no earlier version ran beside it, so it does not show which change, if any, is the cause.

The tail was again in the gateways' links. The last 30 of the 60 measured seconds had a p99 of 42 ms without a lease wait and 49 with one, while compilers still used
0.4 cores. Gateways paused for up to 43 ms, against 12 in the first run. Short time slices or the operations thread's priority could lengthen a pause, but at a quarter
of the load the longest was 4.5 ms with both. `dense.yaml` was not run.

## The cost of a message

The number of messages between nodes did not fall: longer feed intervals and later transfers save about what earlier batches add. A batch needs
eight messages, so only a longer interval would save many.

At a quarter of the load, the loops of workers and replicas spend their time as follows. The profile is flat.

| Share | Part |
|--:|---|
| 25% | `send`, `epoll_pwait2` and `recv`. No `timerfd` call is made, and `eventfd` only wakes a replica after an fsync. |
| 11% | TLS |
| 26% | Netty's pipeline, buffers, timers and queues, and our runtime. No method has 2%. |
| 38% | Protocol logic and codecs |

Bypassing the pipeline, as the gateway does for players, would save an estimated 0.3 of 12 cores. It was not built: injected partitions act in the
pipeline, so fault tests would then cover another path than production uses. Filling log segments with zeros in advance shortened an fsync from
0.55-0.72 ms to 0.30-0.45 on a busy disk, and was not built either.

## Handovers that were not built

A lease wait adds 1.6 ms to the median in row 6, and 3.1 in row 1, because the batch of an edit that has waited leaves at once.

| Design | Why not |
|---|---|
| Reserve the waiter's token, and forward the release before it commits | The reservation needs a Raft round too. On one machine it hides only the revocation's round trip, about 1 ms. |
| Route an acceptance to the worker that ran the offer, which has both records | Halves the grants, but only if the recipient accepts before their next edit, as bots do and people do not |
| Fetch the sender's record when an offer arrives | The same, and otherwise it adds two handovers |

## All workers carry load

`WorkerConsolidator` gave all areas to one worker while handovers outweighed edits. It was removed, because a result from one worker says
nothing about a cluster. No scenario triggered it, but `compare`'s `spread` did, where it nearly doubled the peak ([throughput.md](throughput.md)).
Commit 0aa478fa has it.

## The standard load before and after

At f0180737, with pacing, fewer frames, the encoded cache and a budget of 32 GiB together, two runs had a worst p99 of 60 and 32 ms on 13.0 and 12.0 cores. So the cores did not fall.
They had no control, and `bench` had begun to stagger its scrapes. A run of 3efb5c2d failed during its set-up; its message was lost, and hang-33 is the suspect. These are the earlier runs.

With the servers on 16 cores, the load saves 35,400 edits and machine steps a second. The versions alternated on one machine, three runs each.
No measured edit failed. Three runs neither show nor exclude a difference of a few milliseconds. Both versions had the same bots.

| | 3fe66917 | 0.3.0 |
|---|---|---|
| Runs that pass | 2 of 3 | 3 of 3 |
| Worst p99 (limit 50), ms | **53**, 43, 46 | 49.9, 47, 44 |
| `ack` p50; p99 of all edits, ms | 14, 13, 12; 43, 36, 37 | 14, 14, 13; 43, 39, 34 |
| Visibility p99, ms | 83, 78, 79 | 82, 79, 76 |
| Chunk load p99, ms | 57, 57, 45 | 48, 43, 40 |
| Server cores | 12.1, 11.9, 11.6 | 12.6, 11.8, 11.3 |
| Server memory, GiB | 52, 53, 52 | 53, 52, 52 |
| Steal time, cores | 0.01, 0.00, 0.00 | 0.02, 0.00, 0.00 |

One run of 0ce79d45 on another such machine, with 0.04 cores of steal time, had a worst p99 of **70 ms**, and used 12.6 cores.
Gateways use 4.4 cores, workers 3.4, chunk stores 2.0, lock replicas 1.1 and commit log replicas 1.0.
