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
