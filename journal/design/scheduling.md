# Scheduling 25 JVMs on 16 cores

## Problem

Under `standard.yaml` the server cores were 80% busy, and event loops waited for a core as long as they ran: 3.6 cores of
waiting against 2.8 of running on the workers. A far trade is about 30 wake-ups in a row, so every wait counts. Profiles of
workers and replicas were flat. No method except `send` had more than 7%, and interface dispatch had 3%, which is what
code looks like when it starts each wake-up with cold caches.

I first planned to remove a consensus round from the lease handover. The histograms argued against it: a round took
2.5 ms and a whole handover 6.5 ms, while the p99 was several times the sum of the parts.

## Priorities

One core ran a busy thread and a thread that worked for 0.3 ms about once per millisecond.

| Nice value of the busy thread | p99 wake-up delay, µs | With a 0.5 ms time slice for the waking thread |
|---|---|---|
| 0 | 4,557 | 3,463 |
| 5 | 632 | 166 |
| 10 | 176 | 228 |
| 19 | 144 | 133 |

On a running cluster with a quarter of the load, in alternating 9 s windows, the gateway's `ack` p99 was:

| Variant | ms |
|---|---|
| Unchanged | 29, 29, 30 |
| 0.3 ms slices for workers and replicas | 23, 30, 28 |
| Also `SCHED_IDLE` for compilers, collectors and flushes | 23, 20, 93 |

Short slices gained nothing measurable. The 93 ms is probably a priority inversion, since collector threads also run the
pauses. Background threads therefore get a nice value of 5, which leaves them a quarter of a contended core.

At full load, three alternating runs gave a worst-class p99 of 206, 132 and 86 ms without it, and 77, 93 and 96 ms with it.
The ranges overlap, so this is no proven gain. The same commits deferred the lock leader's acknowledgements; workers used
2.9-3.1 cores before and 3.0-3.1 after, so that gained nothing measurable on one machine either.

## Affinity

Alternating windows of 7-8 s within one run, after the first pair, which overlapped the warm-up:

| | Kernel placement | Pinned |
|---|---|---|
| Quarter load, fixed assignment: server cores | 4.7, 4.6, 4.8 | 3.8, 3.8, 3.7 |
| Quarter load: `ack` p99 at the gateway, ms | 33, 25, 29 | 25, 24, 28 |
| Full load, loops move to idler cores: server cores | 12.1, 11.8, 11.6 | 11.1, 10.9, 11.1 |
| Full load: `ack` p99 at the gateway, ms | 45, 55, 64 | 31, 32, 34 |

At the clients, each second's p99 fell from about 80-100 ms to 40-45 ms. A fixed assignment cannot give a town's worker a
whole core, so `LoopPinner` moves loops by the CPUs' spare time, and needs no coordination between processes. It stays off
where a node has a machine to itself, and lets the kernel place loops while the cores are idle or saturated.

## Compiler speculation

One new TLS client on each operations port coincided with a spike of 100-570 ms in all six runs above. The suspect was
deoptimization of shared Netty code, so I turned off speculative pruning (`PerMethodTrapLimit=0`,
`PerBytecodeTrapLimit=0`). That was worse: 47 and 58 ms on 11.2 and 11.8 cores, against 44, 58 and 43 ms on 10.5, 11.4 and
10.5. A third run without speculation ended during its set-up, and its log was lost. The spike's cause is unconfirmed.

## What the low priorities broke

One of two `tenfold.yaml` runs on 17 server cores collapsed from a cold start, and 64% of its edits failed. A third run
logged collections, and gave some nodes three collector threads instead of one:

| On saturated cores | One thread | Three threads |
|---|---|---|
| A gateway's marking, s | 2.7-8.2 | 0.9-2.7 |
| Longest pause of a gateway, ms | 2,629 | 25 |
| Longest pause of a store, ms | 5,592 | 359 |

The heaps filled before a cycle ended, so the collector stopped the node. Nodes now have two to four collector threads,
and a cycle starts with 20% of the heap free. Gateways and stores compile at normal priority again, because their
compilers had been getting a sixth of a core. With all three changes, on 26 shared cores, there was no degenerated cycle,
the longest pause was 24 ms, and none of three runs failed an edit.

## Fewer cores

These are single runs on 12 server cores, before the changes above. The first two were still compiling when the measured
phase began.

| Variant | Worst p99, ms | Server cores | Compilers' cores, seconds 30-40 |
|---|---|---|---|
| Defaults | 188 | 10.3 | 1.4 |
| The JVM's default inlining | 392 | 10.6 | 3.5 |
| `gateway.io_thread_count=1` | 64 | 10.1 | 0.7 |

One I/O thread is a lead for small machines; 6,000 players on a gateway need two. On 14 cores only far trades, and once
explosions, miss the limit.

## Early batches and smaller checkpoints

One run on 13 server cores switched two changes every 8 s, six times for each combination. These are the medians, in ms.

| | Builders' block edits: p50, p99 | Their trades: p50, p99 | Server cores |
|---|---|---|---|
| Neither | 19.3, 74 | 28.4, 90 | 10.5 |
| Stores flush in 60 groups instead of 12 | 19.0, 65 | 28.4, 80 | 10.9 |
| A batch closes early for an edit that waited | 16.9, 62 | 22.5, 75 | 10.4 |
| Both | 18.0, 85 | 25.4, 94 | 10.8 |

The p99 of one combination varied by a factor of four, so only the distance between the two medians is informative. Early
closing cuts it from 9 ms to 6 or 7, and is kept, within the cluster's limit on batches. The flush groups are unchanged,
although at twice the population each of the 12 keeps a store's loop busy for 80 to 100 ms.
