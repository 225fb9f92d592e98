# What workers and replicas spend on a message

Under `standard.yaml`, 12 workers took 3.7 cores, and as much under twice the load. Lock and log replicas took 2. The floors that had been estimated were 1.3 and 1.
**Neither is reached.** Two changes save about a tenth each, and the rest of this page is what gained nothing.

## Method

Most runs had 3,300 players with a view radius of 2, 6 workers and 2 gateways: 8,900 edits and machine steps a second, on six reserved CPUs of a virtual machine whose
other CPUs were busy. Profiles are 20 s of async-profiler on all workers and replicas. **Each figure is from one run.** Variants alternated in slices of 5 s, and
the unchanged gateways show that cores vary by about 5% between them.

## Where the time goes

| Share of the event loops | Before | After | Floor |
|---|--:|--:|---|
| `send`, `recv` and `epoll_pwait2` | 37% | 41% | Follows the messages. Half of it is wake-ups: about 18 µs for the interrupt and the context switch. |
| Netty, BoringSSL and our transport | 26% | 17% | BoringSSL's 6% |
| Protocols, rules and codecs | 37% | 41% | A tenth of that with warm caches, by `EditBenchmark` |

No Java method has 2%. Decoding a rule's payload of 20 bytes takes 3.8 µs, because a worker wakes 1,270 times a second for one or two edits, and finds its code in no cache.
Only 3 to 5% of a loop's samples are in C1 code or the interpreter after 150 s. Garbage is as flat: no site allocates 5%.

## TLS without Netty's handlers

`TlsSocket` calls the engine itself, in buffers that a loop's sockets share, and sends through the gateway's `TlsWriter`. Netty still connects, polls, reads, and queues what the
kernel does not accept. The bytes on the wire are the same, except that no close_notify is sent. Relative to the kernel's share, the transport's fell from 0.70 to 0.42, which is a tenth of the loops.

[An earlier review](pacing.md#the-cost-of-a-message) rejected this because injected partitions acted in the pipeline. They now act through a `TrafficGate` above TLS, so
a cluster with fault injection uses the same path.

The first version stopped calling the engine once it had sent an alert. BoringSSL's engine throws its exception only in the next call, so a socket with a corrupt record stayed
open until its keepalive timeout. `TlsSocketTest.closesAtAlteredRecord` found that.

## Intervals that follow the timer lag

| Variant, on six CPUs | Workers | Lock | Log | Gateways | Median edit, ms |
|---|--:|--:|--:|--:|--:|
| 3 ms for workers, 1.5 for Raft | 1.25 | 0.68 | 0.76 | 1.19 | 9.8 |
| Gateways send every 3 ms instead of 1 | 1.23 | 0.71 | 0.74 | 1.12 | 10.8 |
| Workers 6 ms | 1.13 | 0.64 | 0.70 | 1.12 | 10.7 |
| Raft 3 ms | 1.19 | 0.65 | 0.63 | 1.11 | 10.3 |
| All three | 1.16 | 0.58 | 0.61 | 1.25 | 13.4 |

On an idle 32-core machine, `standard.yaml` took 5.76 cores in these three roles, 5.35 with Raft at 3 ms, and 5.05 with workers at 6 ms too. The p99s were 34, 26 and 31 ms.

**Longer defaults were tried first.** With 5 and 3 ms, `DegradationStatusTest` no longer named the bottleneck of a simulated cluster
that queued logins. Where processors are free, a longer interval only adds latency. So `Pacer` adds up to one interval while its loop's timers run late. At 85% load, the mean lag was 190 to 390 µs on replicas and
250 to 930 on workers. The simulated loop reports no lag, so only `PacerTest` covers the rule.

A first version multiplied the interval by up to three. It ran on four CPUs at 85% load:

| Variant | Probes per second | Workers | Lock | Log | Median edit, p99, ms |
|---|--:|--:|--:|--:|---|
| Fixed | 3,244 | 1.01 | 0.56 | 0.62 | 11.3, 75 |
| Doubled at a lag of 400 µs | 1,918 | 1.00 | 0.50 | 0.54 | 13.9, 91 |
| From 4 and 2 ms, doubled at 200 µs | 1,293 | 0.96 | 0.44 | 0.46 | 16.3, 126 |

**The guess that a worker's cost follows its batches was wrong:** 60% fewer saved 5%. Replicas gain more. The tail, which was in the gateways' links, did not fall, so the adopted rule stops at twice the interval.
**That final rule has not been timed.**

With `TlsSocket` and the gateways' and stores' changes of 0.4.0, but fixed intervals, one run of each on an idle 32-core machine **missed both goals**. `standard.yaml` had a worst p99 of 30.4 ms on 11.4 cores.
`dense.yaml`, with 5 and 2.5 ms, had a p99 of 1,850 ms on 15.2 cores, of which workers took 3.6; its gateways were saturated.

## A stall in each garbage collection

In a scheduler trace, workers and replicas sometimes ran for 11 to 16 ms without sleeping. The profile has a likely cause. Twice in a cycle, Shenandoah arms the entry barrier of every compiled method, and the
barrier's slow path has a serializing instruction. `CPUID` takes 5.4 µs in this virtual machine. With a cycle every 3 s, these are the milliseconds that a loop spent in the barrier in 20 s:

| | With concurrent class unloading | Without |
|---|---|---|
| Lock replica | 64, 39 | 19 |
| Log replica | 55, 42 | 33 |
| Worker | 86 | 55, 60 |

Replicas now run without it. Workers keep it, because they must unload replaced plug-ins. The effect on a p99 was not measured.

## What gained nothing

| Guess | Measurement |
|---|---|
| Address translation makes the code slow | `MADV_COLLAPSE` on the code cache, then the heap, then all other memory of running nodes without huge pages: a worker's loop took 0.82, 0.82, 0.83 and 0.83 of an untouched one's. |
| Each process extracts its own copy of BoringSSL, so they share no cache lines | With one file, it had 5.2% of three workers' loops, against 5.9% of three others. |
| Segments that are filled with zeros sync faster | A C program: 136 µs of CPU instead of 146 for 300 bytes, and 172 instead of 290 for 14 KB. Recycled segments have that gain already. `O_DIRECT` had 129 and 157. |

Two runs compared lower priorities for stores, and pinning to pairs of CPUs. Both had about six cores of steal time, and showed nothing.

## Not built

- **A probe** already goes to two of three replicas, and an edit's outcome must commit with it, so its player's record gets a delta.
- **Sending an offer to the recipient's worker** saves one of three handovers, and only if the recipient accepts at once.
- **Reading a connection only when its batch is due** would save the log's leader most of its wake-ups, an estimated 0.13 cores under `dense.yaml`.
- **Scrapes, `LoopPinner` and file polling** take 0.08, 0.08 and 0.03 cores in 18 workers and replicas.

## Open: priorities under `cluster up`

`cluster up` gives each node its own session. With `kernel.sched_autogroup_enabled`, the kernel then shares a CPU equally among nodes, and nice values act only within one. `bench` starts its nodes in one session.
In a C program, a thread that needs half of a CPU had a p99 of 5.8 ms beside a busy thread with a nice value of 5, and of 62 ms if that thread had its own session.
