# One batch timer per edit, and what a worker's cycles go to

In release c33b0fc an edit waited for the gateway's timer (2 ms) and then for the worker's (5 to 7.5 ms). A worker woke
up for each gateway message, for its timer, for two probe answers and for the log's answer. Sixty workers used 9 to 10
cores for 35,400 edits and machine steps a second. [handover.md](handover.md) has the release's stages.

## Roofline

An edit must arrive, be probed at two lock replicas, be submitted and be answered. One batch of `n` edits needs:

| Role | Messages | System calls | Wake-ups |
|---|---|---|---|
| Worker | 4 in, 4 out | 8, and one `epoll_wait` per wake-up | 3: request, probe, commit. 4 if the probe answers arrive apart. |
| Lock replica, two of three | 1 in, 1 out | 2 | At most 1 |
| Log leader | 1 in, 1 out, and a share of 500 Raft rounds a second | 2 | At most 1 |

With 60 workers and 7.5 ms, `n` is 4.4, so a worker needs 0.7 to 0.9 wake-ups and 2.6 system calls per edit. `strace` on one
worker at that load, with one gateway, showed one `recvfrom` per message, one `sendto` per message and no empty poll. The
scheduler counted 510 wake-ups a second for about 590 edits and steps, with handovers, ticks and heartbeats.

`EditBenchmark` gives the cycles without transport and with warm caches: 13.9, 8.4 and 5.9 µs per edit with 1, 3 and 64 edits per
message, and 3.7, 2.8 and 2.8 KB of garbage. The machine was overloaded, so the times are upper bounds with errors of over 50%.
Reusing `DeltaBuffer`'s partition table removed 1 KB per batch.

A real worker spends about 200 µs per edit. A profile of eight of 60 workers on separate machines (49cfb61, seconds 45 to 75):

| Share of the process | Part |
|--:|---|
| 16% | JIT compilers |
| 15% | `epoll_wait`, mostly the context switch |
| 12% | `send` and `recv` |
| 7% | TLS |
| 10% | Netty's pipeline and buffers |
| 6% | Collector, metrics scrapes and file polling |
| 34% | Our code. Rules are 5%, which is 19 µs per edit. |

A lock replica's loop spends 45% in system calls and 16% in TLS, and a log replica's 30% and 12%. The profiles are flat.
Everything runs about ten times slower than in the benchmark, as code does that starts each wake-up with cold caches. A
transport without Netty's pipeline could save a tenth at most, and was not built. What remains is to wake up less often.

## The main gateway's message closes the batch

With regional gateways, one gateway sends nearly all of a worker's edits. The worker finds it by a majority vote, and
tells it the interval in each reply. Options that were not built:

- **A longer gateway timer and none at the worker.** A crowd's worker, or clients without redirects, would then close a batch
  for every gateway's message. On separate machines with 12 workers and random gateways, `gateway_batch=5ms,worker_batch=2ms`
  sent 70% more probes.
- **A deadline in each message.** The worker would still wake up for a timer in most batches.

The gateway's timer delays a trade before it can ask for its lease, where the worker's timer overlapped that wait. So the
worker also names the actions that usually wait, and the gateway sends those at once.

`HandoverBenchmark`, simulated, with one-way delays of 1.2 to 2.2 ms instead of its own; p50 and p99 in ms:

| | Edit without a wait | Offer | Messages per edit |
|---|---|---|---|
| Two gateways, so no main one | 25.8, 31.8 | 31.5, 47.4 | 6.60 |
| One gateway | 23.6, 29.0 | 31.8, 47.1 | 6.26 |

On separate machines, variants alternated within one run of `standard.yaml`, whose invariants held. Times are medians in ms:

| Workers | Variant | Block edit: `worker_link`, `batch_timer` | Trade: p99 | Gateways' messages to workers per second | Workers' cores |
|---|---|---|--:|--:|--:|
| 12 | No main gateway | 8.1, 2.1 | Invalid: starved bots | 5,500 | 2.8 |
| 12 | Default | 8.3, 1.0 | Invalid | 5,600 | 3.3 |
| 60 | No main gateway | 8.3, 3.7 | 62 | 16,400 | 8.8 |
| 60 | Default | 8.3, 3.7 | 66 | 16,500 | 8.8 |

With 12 workers it saved 1 ms and no processor time. With 60 it did nothing, because the guess that one gateway sends nearly
everything was wrong: on four workers, the region's gateway sent 45 to 60% of the bytes, and on two of the 12 it sent 62 and 78%.
Logins are not redirected to a gateway that is full, and players do not move to one that is congested. The threshold was two thirds in these runs.

With a threshold of 57% and no restart before the load, players were at their own gateways, which sent 11,600 messages a second. Four variants
then alternated in one run with 60 workers, each on top of the previous one. Most machines lost 0.2 to 0.9 cores to steal. Medians in ms:

| Variant | Block edit; its `batch_timer` | Trade | Edit in town | Probes per second | Workers' cores |
|---|---|--:|--:|--:|--:|
| 9c34c50c | 32.3; 0.9 | 44.8 | 35.3 | 16,000 | 8.5 |
| The main gateway's message closes the batch at once, and early closes allow 8 batches in flight instead of 3 | 31.6; 0.8 | 43.5 | 33.2 | 16,200 | 8.8 |
| No timer for lease requests or the lock leader's Raft batches, and 1 ms for the log's | 33.0; 0.8 | 44.3 | 34.8 | 16,400 | 8.2 |
| Batches of 4 ms at workers and 2 ms at gateways | 30.8; 0.5 | 44.3 | 31.7 | 22,500 | 8.6 |

The second row was adopted, mainly because it removes two rules. The last buys 1 ms with 40% more probes, and nothing for trades. The block edits' p99 fell
from row to row, from 95 to 78 ms, but that is no evidence: four slices take 20 s, as does each node's collection period, so every collection fell into the same
variant. Use three or five variants.

## Intervals that grew with the cluster

All five are in 49cfb61.

| Interval | Switched off | Decision |
|---|---|---|
| Worker batch, 125 µs per worker | 60 workers at 5 ms instead of 7.5: 9.4 cores instead of 8.8, and a trade p99 of 72 ms instead of 66 | Kept |
| Lease and fence requests, 80 µs per worker up to 2.5 ms | A worker sends 60 request batches a second, so neither 1 nor 2.5 ms merges many, and bursts of four bypassed it | Deleted with the bursts: a fixed 1 ms |
| Feed, 50 µs per store | 120 simulated stores: 8.10 to 9.97 messages per edit | Kept |
| Views, 200 µs per store | The same run, whose players watch no chunks: 8.10 to 8.41 | Kept |
| Machine notifications, 1 ms per worker | Not measured: the steady load changes no machine and sends none | Deleted: a fixed 100 ms, which is the old value at 100 workers |

The holder's early close (also in 49cfb61) gained nothing in simulation, and a worker with a main gateway has no open batch to close.

Other timers, alternated in one run on separate machines with 12 workers, before regional gateways. Store checkpoints fell into
some slices, so the stores' figures vary by 0.3 cores between equal variants, and every tail was set by page faults in gateways.

| Variant | Stores, log, lock: cores | A block edit's `commit_log`, median ms |
|---|---|--:|
| Defaults | 2.31, 1.00, 0.95 | 7.3 |
| No Raft batch interval | 2.21, 1.21, 1.01 | 7.2 |
| Commit notices every 10 ms | 2.61, 0.97, 0.94 | 7.6 |
| Feed every 10 ms | 1.81, 0.99, 1.02 | 7.0 |
| That, and views every 12 ms | 2.22, 0.99, 0.94 | 7.2 |

None was adopted.

## Probes

A probe already went to only two of three replicas. With 60 workers it took 5.7 to 8.5 ms, against 3.6 ms with 12, on other machines. A
replica that was slower than the others, but by less than the hedge delay, stayed in the majority for good. One probe in 32
now goes to all (`ProbeTest.replacesReplicaThatIsSlowButNotLateEnoughForHedge`); its gain on machines was not isolated. Carrying probes
in lease requests would save at most 4,000 of 29,000 messages, and would tie them to the leader, which is the busiest replica.

## Compilers

Each of 60 workers compiles the same code, and needs minutes to reach the compiler's thresholds. Eight workers ran side by side at
the standard rate each, on a loaded machine. These are ms of CPU per second, for the loop and the compilers, of two workers each:

| Options | First 30 s | Seconds 30 to 60 | Seconds 120 to 150 |
|---|---|---|---|
| Defaults | 204 + 181, 192 + 194 | 247 + 80, 206 + 61 | 153 + 32, 166 + 42 |
| C1 only | 214 + 4, 223 + 5 | 244 + 2, 271 + 3 | 238 + 1, 228 + 1 |
| C2 thresholds divided by 5 | 159 + 163, 158 + 197 | 186 + 65, 159 + 65 | 151 + 17, 150 + 22 |

The guess that C1 is as good as C2 for cold code was wrong. Lower thresholds looked better here, but not on separate machines,
where 30 of 60 workers had them: 117 + 25 against 118 + 20 in seconds 60 to 90. The options are unchanged.
