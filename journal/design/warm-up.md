# New processes under full load

## Problem

The goals were a p99 of 200 ms over the first 30 s of a cold start, 700 ms for the reconnects after a gateway's crash, 150 ms
through a zone's return, 10 s for the recovery from a total power loss, and no collapse on too few cores. **None is met.**

## Method

Shortened copies of `degraded.yaml` at `one_machine` size ran on a quiet machine: 25 nodes on 16 cores, with a cold start of 20 s.
A script read each thread's `schedstat` every second. **Each row is one run**, and all invariants held in each.

## Where the time goes

Compilers. They took 4.9 cores in the first 10 s of the cold start and 3.0 in the next 10, beside about 10.5 for the load. Twelve
workers compile the same code, which is over half of the optimizing compilers' work. Until then, that code runs with profiling counters.

After a total power loss, compilers took 4.4 to 6.5 cores for the rest of the run, about 140 core-seconds in 25 s. Gateways were
nearly idle until 6 s after the restart, and then used 4 cores for about 16 s, mostly for 12,000 logins and their views. Ten seconds of 16 cores are
160 core-seconds, which must also carry the load and its backlog. So no ordering of this work meets the goal on one machine:
it needs code that is compiled ahead of time, which JDK 25 cannot store, or fewer processes.

## Options

| At 49cfb61 | Cold start p99, ms | Reconnect p99, ms | Zone's power loss p99, ms | Seconds with an infinite p99 around the total power loss |
|---|---|---|---|---|
| Defaults | 2,294 | 2,570 | 1,689 | 23 |
| Only the C1 compiler | 513 | 2,675 | 353 | 17 |
| AOT cache with method profiles, and `AOTCompileEagerly` | 686 | 1,841 | Infinite | 30 |

- **Only C1** needs about 14 cores instead of 10.5 for the steady load, so it was rejected.
- **The AOT cache** had one file per role, trained on this very load, which is its best case. Recording ends with the process, and writing
  a cache took 3 s. It is the best result with the optimizing compiler, but eager compilation doubled the C1 work after the power loss. It was not
  run without that flag. It was not adopted: a first start has no training run, and a synthetic one was not measured. [A later trial](#an-aot-cache-that-the-cluster-records-itself) omitted the flag.

### Compiler options for workers

In a run of `repair.yaml`, each of 12 workers spent about 15 core-seconds in the optimizing compiler, and they finished 90 s after the load began. One
worker's log had 1,480 optimizing compilations of 1,348 methods, so recompilation is not the cause.

One cold start at 3555b101, on a shared machine, gave each worker other options. The figures are core-seconds from the process's start until 25 s of load.
Each row is one worker, and their regions differ, so the last column shows only large differences.

| Options | Optimizing compiler | Event loop, last 15 s |
|---|--:|--:|
| Unchanged, two workers | 10.5, 10.2 | 3.8, 3.4 |
| Fewer loop optimizations | 9.0 | 3.6 |
| Less inlining | 6.7 | 4.3 |
| Both (chosen) | 6.0 | 3.6 |
| Thresholds of tier 4 about eight times as high | 5.1 | 4.9 |
| Only C1 | 0 | 5.6 |
| No speculation (`PerMethodTrapLimit=0`) | 12.5 | 4.7 |
| Less inlining, no speculation and no branch profiles | 8.6 | 4.6 |
| `Tier3DelayOn=1` | 10.5 | 3.8 |
| The serial collector, which has no load barriers | 9.0 | 3.7 |

The chosen options apply only where more than four workers share a crowded machine. Their cost at a worker's peak throughput was not measured,
and they were not tried on other roles.

### Warm-up in a scratch cluster

Commit 7900c916 has it, and de0a4a69 removes it. A worker or gateway first ran its role in a disposable cluster on loopback, whose
other nodes and 100 players were in a child process. The compiler so saw production's classes, and none of the other roles'.
Stubs and the simulated runtime were rejected by reasoning: they put other types into the profiles, and skip Netty and TLS.

**Wrong guess: that the peers are cheap.** The child is itself a new JVM with five servers. On a shared machine it took about 20 core-seconds before
the first edit. The aim was 30,000 edits per node.

| Machine | Edits per node |
|---|---|
| A gateway's own | 30,000 in 14 to 17 s |
| Two workers | 0 to 1,900 in 20 s |
| 16 warming nodes on 16 cores | 80 to 2,900 in 20 s |

On the last, the cold start's p99 was 3,926 ms with it and 2,468 without. With a quarter of the load and 70 s of warm-up on a shared machine, it was 587 ms
against infinite, but other work made those two runs incomparable. One child for all nodes of a machine would share its cost; that was not built.

### An AOT cache that the cluster records itself

The idea: a node records JDK 25's AOT cache with method profiles at its first start under load, and uses it, without `AOTCompileEagerly`, instead of
the class archive. **It helps, and it is not built**, because of the cost of recording below.

Release 0.3.0 ran 1/16 of `standard.yaml`, about 1,630 edits/s, on four cores with JDK 25.0.3. Each trial replaced the only gateway, the only worker and one store,
and sampled the three new JVMs for 60 s from when all were ready. The caches were trained on the same load, which is their best case. Trials alternated, and
the last four swapped the node ids of the variants. Other work kept the 32-core machine at a load average of 108 to 180, so **only the processor times are reliable**.
Steal time was 0.01 to 0.07 cores; the last trial has no reading.

| Five trials each, in order | Class archive | AOT cache |
|---|---|---|
| Processor time per edit, all threads, 0-60 s, µs | 681, 634, 662, 683, 711 | 588, 641, 620, 629, 609 |
| The same without compilers and collectors | 428, 428, 456, 444, 461 | 397, 449, 430, 404, 422 |
| Compilation since the launch, core-seconds | 25.5, 23.5, 25.7, 28.1, 28.4 | 24.1, 25.4, 26.3, 27.1, 27.4 |
| Of that, after second 25 | 8.9, 2.9, 2.9, 5.0, 5.8 | 0.9, 1.1, 1.3, 2.3, 1.2 |
| Processor time until ready, core-seconds | 11.4, 10.7, 12.8, 14.0, 14.4 | 10.8, 12.2, 10.8, 12.8, 13.4 |
| Time until all three were ready, s | 11.8, 11.5, 10.7, 15.1, 14.0 | 11.8, 10.8, 9.3, 10.3, 18.6 |
| Edits saved by the new gateway in 0-10 s, of about 16,300 | 0, 0, 15,635, 1,407, 1 | 15,021, 15,208, 15,728, 10,393, 16,065 |
| The gateway's p99 over 60 s, as a bucket's bound, ms | 3,000, 1,400, 2,000, 1,200, 6,000 | 500, 300, 250, 1,700, 850 |
| Edits that the new gateway counted as expired | 0 | 0 |

The cache saves 8% of the first minute's processor time, and neither compilation nor time until serving. It compiles sooner, and the new nodes
carried the load sooner in most trials. Why four trials without it saved almost nothing for 10 s was not examined, and the first of them shared its cores with
the recording JVMs' exits. Timeouts in the SDKs were not counted.

| Cost of recording, one trial | With recording | Without |
|---|---|---|
| A store's graceful stop, in which the JVM writes the configuration | 7.5 s | 0.6 to 1.8 s |
| Processor time until ready, since the class archive cannot be used | 20.3 core-seconds | 10.7 to 14.4 |
| Creating a cache afterwards | 3.8 to 4.6 core-seconds, and 55 to 63 MB for each role | |

These follow from how recording works, and were not tested:

- The configuration is written at the exit. A node that is killed or loses power leaves none, so if the cache replaced the class archive, the restart after a
  first crash would be slower than today's. The first rolling restart, and each upgrade, would also get no cache, since new jars invalidate it.
- A failed node must exit at once, because its closed port starts the failover. A recording node would first write its configuration.
- JDK 25.0.3 has `jcmd AOT.end_recording`, which writes it from a running JVM. That presumably stops the node for seconds too.

What could work: keep the class archive as the fallback, and let one node of each role record, then hand over its work and restart once, deliberately.
Repeat the measurement on an idle machine first, with the login queue and credits, which this release lacked.

## What was kept

None of these was measured alone, and the gain of each is unproven.

| Change | Evidence for it | Test |
|---|---|---|
| View reloads wait while 32 logins are in progress | Loading chunks was a fifth of a surviving gateway's loop over the 8 s around a crash | `LoginBacklogTest` |
| Players' handshakes check no key file | The check was 18% of the handshake threads' samples | |
| The Java SDK doubles its login timeout after a timeout | On separate machines, the slowest 1% of reconnects took 50 s, or ten timeouts | `WildhearthClientTest` |
| A new worker's share takes 33 s instead of 11 | Restarted workers were judged slow 3 to 6 s after their start | `PlacementPlannerTest` |

With the first three and a first reconnect delay of at most 200 ms, the reconnect p99 was 2,261 ms, in a run that had not yet recovered
from the preceding worker crash. A whole `degraded.yaml` at 96066542 had 1,747 ms.

## Against the release

Each row is one cold start of 25 s on a shared machine. All were invalid for generator lag.

| Commit | Highest p99 of a second, ms | First second with a p99 under 200 ms | Batches that the log refused |
|---|--:|--:|--:|
| c33b0fc, the release | 3,205 | 12 | 0 |
| 3555b101 | 7,180 | 21 | 30 |

A refused batch discards all of its worker's uncommitted edits. In a run of `repair.yaml` at the same commit, the refusals that were read named player records,
which suggests the [early release](early-release.md) that 26de3f12 removed. The planner also moved regions about every second during that run's backlog,
and five nodes were judged slow within 40 s.

At a70f5ce5, with the compiler options and without the early release, the warm-up of `repair.yaml` had a p99 of 1,045 and 746 ms in its first two seconds,
and at most 92 ms in each later one. The host took no steal time in that run, and about one core in those at 3555b101, so they are not comparable.

## Too few cores

The standard load on 6 cores, from a cold start, for 70 s, collapsed: 77% of the edits failed, and 10,300 a second were saved. No session expired
during the load. Compilers took 1.1 to 1.7 cores throughout, and did not finish. The logs had 52 lines that judge a node slow, in four roles, although all nodes
were equally short of processors. [Slow-node detection](slow-nodes.md) has since become stricter, and the run was not repeated.

In this run and after power losses, the slowest edits of many seconds complete at one moment. So some players make no progress until the
backlog has gone, instead of all being slowed equally. Logins that time out behind other players' backlogs would explain that, but it is not shown.

## Separate machines

One run had real power losses on 19 small server machines, of one zone and then of all. All 14 invariants held. Its times are invalid, because the bots'
machines were saturated, with a read lag of 3.2 s at p99. The first edits were saved about 15 s after the restart, and the p99 had not
reached 200 ms when the run ended, about a minute after it.

A later total power loss, at 4fac02ec, had leaders after 5 s, a normal median after 25 s and a normal p99 after 41 s. Reconnects took 17 s at the median and
39 s at p99. The suspected cause of that tail is the Java SDK's backoff, which reaches 16 s after repeated handshake timeouts. It is unchanged.
