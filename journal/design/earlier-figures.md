# Figures of 0.1.0 to early builds of 0.5.0

The manual published these runs until [later ones](idle-machine-runs.md) replaced them. "This version" means the builds of 0.4.0 and 0.5.0 up to bc68eb86.

Unless stated, each run had an otherwise idle virtual machine with 32 AMD EPYC cores, 125 GiB and one disk, on a shared host, with TLS, fsync,
three replicas and default settings. Each figure names its commit. All invariants held in every run on this page, except that `survival.yaml` did not drain, and its result for them was not kept.
[Separate machines](../../docs/performance-cluster.md) have their own page.

An edit has *failed* if it expired, or if its result took over 10 s. The *worst p99* is the `ack` p99 of the slowest class of edit.
A scenario's figures omit its warm-up, which begins with a cold start. The runs were as root, which lets a gateway raise the priority of its event loop.
`bench` starts all nodes in one session. `cluster up` gives each its own, so with `kernel.sched_autogroup_enabled=1` no priority acts between its nodes, and tails can be longer.
`journal/design/idle-machine-runs.md` has the runs of earlier builds.

## Standard load

```sh
./wildhearth bench scenarios/standard.yaml --size one_machine --output results
```

With the servers on 16 cores, the load saves 35,400 edits and machine steps a second. No measured edit failed.

| | This version, at cc4476be and about fbb7e309 | 0.3.0 |
|---|---|---|
| Runs that pass | 1 of 2 | 3 of 3 |
| Worst p99 (limit 50), ms | 34, 36 | 49.9, 47, 44 |
| `ack` p50, ms | 13, 12 | 14, 14, 13 |
| Visibility p99, ms | 74, 74 | 82, 79, 76 |
| Server cores | 12.1, 11.6 | 12.6, 11.8, 11.3 |
| Server memory, GiB | 31, 31 | 53, 52, 52 |
| Steal time, cores | 0.03, 0.12 | 0.02, 0.00, 0.00 |

The second run missed the limit of 100 ms on a group's visibility, with **106 ms**. The columns did not alternate,
and only the first had staggered scrapes of the nodes' metrics, which lower the p99.

The limits need processors that the host does not withhold: with 3 to 4 cores of steal time, 8a61ee58 **failed** about one edit in a million, and had
a worst p99 of **3.7 s**. The journal (`journal/bugs/hang-7.md`) has the runs of earlier commits.
Socket writes to players were the largest cost in the profiles (`journal/design/steady-cost.md`) of 3555b101.

## Cold starts and restarts

While new JVMs compile under full load, the servers use all 16 cores. Edits then take seconds, and some fail.
These rows have the standard load; `journal/design/deferred-optimization.md` has the runs.

| Event | Runs | Result |
|---|---|---|
| Cold start | One | **0.26%** of the edits fail, and the p99 is **above 600 ms for 18 s** |
| Power loss of all nodes | One | 18,000 edits/s are saved from 18 to 24 s after the loss, and edits **fail for up to 36 s** |
| Return of a zone | Two, at 0aa478fa | **0.1% and 0.6%** of the phase's edits fail |

A rolling restart of this version was measured only on six cores, with 2,000 players unless stated. Each row is one run:

| Restarted in turn | p99 | Failed edits |
|---|--:|--:|
| Workers | 79 ms | 0 |
| Lock replicas, log replicas and stores | 71 ms | 0 |
| Gateways, 7 to 9 s apart | **4.6 s** | **0.03%** |
| Gateways, 15 s apart, with 3,000 players | **2.7 s** | **0.003%** |
| Gateways, 35 s apart, with 3,000 players | 125 ms | 0 |

## Fewer cores and less memory

Without `jvm.memory_limit_bytes`, nodes on 16 cores get 32 GiB. Each row is one run of
`standard.yaml` with `--set jvm.memory_limit_bytes=16GiB`. **All miss the latency limits.**

| Commit | Variant | Edits fail after the cold start for | Failed measured edits | Worst p99 | Cores in use | Memory |
|---|---|--:|--:|--:|--:|--:|
| 99dade94, with another rule for shares (`journal/bugs/hang-8.md`) | | 19 s | 0 | **154 ms** | 14.7 | 15.3 GiB |
| f3c077ef | `--land-claims` | 52 s | **4.9%** | **Over 10 s** | 15.1 | 15.4 GiB |

`lean.yaml` allows the same load only 8 cores, and was not run on 0.3.0.

## Other scenarios

Each row is one run. Unless stated, no player's measured edit failed.

| Scenario | Commit | Result | Figures |
|---|---|---|---|
| `dense.yaml` | cc4476be | **Fails** | Worst p99 **130 ms**, p50 25 ms, and visibility p99 **445 ms**. Edits **time out for 80 s** of the warm-up. Servers use 15.2 cores and 31 GiB: gateways 7.0, workers 3.6, stores 2.8, lock and log 0.95 each. Steal time 0.03 cores. |
| `survival.yaml` | cc4476be | **Fails** | **35%** of the edits failed, at 15.7 cores, and the gateways collected garbage without a break. Steal time 0.06 cores. |
| `upgrade.yaml`, from 0.4.0 | cc4476be | **Fails** | Worst p99 150 ms, and 1.6 s in the worst second; no reconnection was recorded. Steal time 1.5 cores. No limit was missed, and the reason for the result was not kept. |
| `faults.yaml` | 6ce08583 | Passes | 13.6 server cores; steal time 0.02 cores |
| `faults.yaml` | f7f4fd02 | Passes | Longest chunk outage: 327 ms for a killed lock leader with 234,000 leases, 526 ms for a paused one, 161 ms for a killed log leader, 1.6 s for a paused worker. Reconnect p99 0.8 s. |
| `crowd.yaml` | c00e5ff3 | Passes | Worst p99 33 ms; visibility p99 71 ms. Servers use 12.8 cores, 5.3 of them in gateways, and bots 9.6. Steal time 0.02 cores. |
| `repair.yaml`, without the long outage | About f08ccb8e | **Fails** | Redundancy returns after up to **54 s** for a wiped store or a truncated file (limit 45). During the rebuild, a group's p99 is up to **239 ms** (100), and the visibility p99 **350 ms** (200). **Two edits in a million** failed. Steal time 0.02 cores. |
| `repair.yaml`, the long outage | f3c077ef | **Fails** | Redundancy returns after **33 s** (limit 30) |
| `sites.yaml` | ad1f82b2 | Passes | With 10 ms between zones, p50 42 ms and worst p99 94 ms; no steal time |
| `chat.yaml` | About fbb7e309 | Passes | Messages take 40 ms at the median and 76 ms at p99, and none is lost. Steal time 0.02 cores. |

In `crowd.yaml`, servers and bots share all cores. [Overload](../../docs/overload.md) and the [login queue](../../docs/login-queue.md) have their figures on their own pages.

Builds before 0.2.0 took 18 to 112 s (`journal/design/store-repair-cost.md`) for the wiped store.

### Not measured on 0.3.0

c33b0fc is version 0.1.0. No player's edit failed, except in `operations` and for the explosions that an overloaded worker sheds.

| Scenario | Commit | Result | Figures |
|---|---|---|---|
| `tenfold.yaml`, 24,000 players | Before 3f53cc05 | **Fails** on a shared machine | Worst p99 78 ms; 9.6 cores; 54 GiB. In 7 s during which a gateway was judged slow and emptied, edits took up to **1.4 s**; visibility p99 is **110** ms. |
| `town-abuse.yaml` | 4d21609, 4230879 | Passes twice | 20 abusive accounts raise the other players' p99 of 17 ms by 1-7%; the limit is 25% |
| `town-overload.yaml` | Before c33b0fc | Passes in one of two runs | The town saves 1.8-2.0 times its normal rate, and has a p99 of 17 ms from 2 s afterwards. Other players' p99 is 85 ms, and **140** ms beside other tests. |
| `far-edits`, `factories`, `moving-crowd`, `large-edits`; 3,000 players | Before c33b0fc | Pass | Worst p99 20, 25, 46 and 52 ms |
| `cold-world` | Before c33b0fc | Passes | Worst p99 29 ms with 50 KB chunks, in 21 GiB |
| `unreliable-clients` | Before c33b0fc | Passes | Other players' p99 25 ms. Clients that read 30 KB/s and stall wait up to 8 s. |
| `view-loads` | Before c33b0fc | Misses one limit | Views load in 146 ms. Visibility in a moving crowd of 2,400 is **154** ms. |
| `surges` | 3555b101 | **Fails** in every phase, on a shared machine | Players' p99 is up to **184** ms in a burst on one container, **291** ms with far transfers, **408** ms in the town's peak, and **3.7 s** at five times the load. |
| `operations`, whole | 14427e87 | **Fails**, in an invalid run | The p99 is **888 ms** as a zone returns from a power loss. Slow disks, the clock step, the lost disk and the partition meet their limits. |

Before c33b0fc, edits timed out for 13-19 s after a power loss of all nodes under full load, and the p99 was back within 200 ms after 27-40 s.

At about 49cfb613, a store wrote about 350 bytes for a block edit among 400 chests, or for a 16-byte key beside 50 KB of custom data. That includes
the audit trail and the compaction of a 280 MB database, in one run each of `WriteCostBenchmark` on a 4-core virtual machine.

## Against other systems

```sh
./wildhearth compare --output comparison
```

Peak thousands per second on 16 cores at a p99 of at most 100 ms: the median and range of three alternating rounds of 208c733, which precedes 0.2.0.
[Comparison](../../docs/other-systems.md) has the method.

| | `town` | `spread` | `lease_grants` |
|---|---|---|---|
| Wildhearth | 297 (199-321) | 207 (148-256) | 1,761 (1,256-1,987) |
| Wildhearth, one outstanding edit per player | 118 (81-130) | 102 (64-116) | |
| PostgreSQL 18.6, one edit per transaction | 16.6 (11.4-19.3) | 28.3 (26.9-32.3) | |
| PostgreSQL, batched | 414 (185-554) | 309 (248-357) | |
| PostgreSQL, batched, discarding overwritten changes | 3,233 (2,745-3,757) | | |
| ZooKeeper 3.10, batched | | | 139 (98-168) |
| etcd 3.4, batched | | | 84 (42-89) |

| Goal | `town` | `spread` | `lease_grants` |
|---|---|---|---|
| 10 times PostgreSQL at one edit per transaction | 17.9 | **7.3, missed** | |
| 2 times its best batched variant | **0.09, missed**; 0.72 if it saves every change | **0.67, missed** | |
| 5 times the better lock service | | | 12.6 |

Three of the six runs lost CPU time to the host. PostgreSQL's round of 185 and etcd's of 42 exceeded the p99 limit.
One round of cc4476be, with the load levels that credits need, reached only **131** in `town`, and **77** in `spread` on one worker. Batched PostgreSQL had 301 and 327 in a separate run. A worker's time per edit has grown from 3 to 5 µs, partly because each change now saves its old value, and the planner no longer gives `spread` to one worker; see `journal/design/peak-regression.md`.
One worker's event loop limits both edit workloads, at 3 to 5 µs per edit:
a lease handover costs as much as seven edits, so `spread` runs fastest on one worker.

## Overload

Two valid runs, with an earlier rule for the start of refusals, of `./wildhearth bench scenarios/overload.yaml --size one_machine`, with four server cores of an idle 32-core machine, and 0.005 cores of steal time.
Goodput counts the edits that were saved within 1 s.

| Offered edits/s | Goodput, relative to that at 30,000 |
|---|--:|
| 60,000 | 1.53, 1.69 |
| 100,000 | 1.89, 2.05 |
| 100,000, and a worker is killed | 1.43, 1.49 |

One run of bc68eb86 had ratios of 1.36 and 1.40, and no player starved. It **fails** four limits (hang-29). Its 14 JVMs are presumably still compiling when the measurement begins.

| Measure | Result | Limit |
|---|--:|--:|
| Failed edits at 30,000 edits/s, which also make that p99 infinite | 3.3% | 0 |
| The builders' p99 to an outcome at 60,000 edits/s | 2.4 s | 2 s |
| The slowest outcome | 8.8 s | 5 s |
| The groups' p99 after the first overload | 215 to 273 ms | 200 ms |

## Login queue

In `scenarios/launch.yaml`, 18,000 players arrive within 2 s at four server cores that serve 2,000, and a gateway is killed later.
It passes in the one run of this version, on an idle 32-core machine with 0.003 cores of steal time. Outside the 40 s of the crash, no edit failed, the p99 of edits was
within 200 ms, and that of visibility at most 157 ms. Over the whole run, the crash included, the worst p99 of edits was 980 ms.

The margin is small: four runs of an earlier build, which shared the machine in pairs, each missed a limit (`journal/design/handshakes.md`).
