# Runs of 0.1.0 and 0.2.0 on separate machines

Each run names its build, or is from a build of 0.1.0 (c33b0fc). [The manual](../../docs/performance-cluster.md) has later runs.

With 12,000 players, the slowest class of edit has a **p99 of 56 to 92 ms**. That misses the 50 ms tick, and is within
the scenario's limit of 100 ms. All 14 invariants held in every run on this page, except for one that could not be audited and the fills under
[repair](#repair), which had no checker.

## Standard load

This is `standard.yaml` on a cold world of 1024 x 1024 chunks, with 60 s of warm-up and 60 s measured. The two versions ran
alternately on the same 40 machines, this one first: 4 gateways of 6 cores, 60 workers on 15 machines of 4, and 6 stores, 6 replicas and 8 bot
machines of 3. Every run was valid, and no edit failed.

| | Build 0d9fb70 | Version 0.1.0 | 0d9fb70, three gateways, acceptances after 2 to 10 s |
|---|---|---|---|
| Worst class's `ack` p99 (limit 50), ms | **56, 87, 92** | 92, 110, 121 | 79 |
| `ack` p50 of all edits, ms | 23, 29, 27 | 26, 27, 29 | 28 |
| `ack` p99 of all edits, ms | 46, 69, 73 | 61, 74, 85 | 69 |
| Visibility p99, ms | 75, 75, 91 | 74, 76, 128 | 87 |
| Server cores in use | 15.7, 16.6, 17.7 | 15.7, 16.0, 16.3 | 16.8 |
| Server memory, GiB | 103, 102, 102 | 186 | 101 |
| Steal time on all servers, cores | 6.8, 9.5, 11.0 | Not recorded | 7.2 |

The worst class is trades between distant players. These are their [stages](../../docs/benchmarks.md#latency-breakdown) in the second run, in ms:

| | `player_link` | `worker_link` | `lease_wait` | `commit_log` | Others |
|---|--:|--:|--:|--:|--:|
| Median | 9.5 | 6.6 | 11.5 | 9.6 | 0.7 |
| Slowest 1% | 10.9 | 20.7 | 39.3 | 26.3 | 6.5 |

`crowd.yaml` **fails** with a worst p99 of 171 ms, in one run of 6a1156d with 16 cores of steal time.

## Hardware and settings

The machines were virtual, with AMD EPYC cores and 4 GiB per core, on shared hosts. Their speeds differed by a factor of
two, and single machines lost up to half of their CPU time to steal. A few such machines were replaced between runs. The
network is a user-space tunnel that uses the machine's own cores. It queues packets from 50,000 to 70,000 a second, and
sooner with many peers. Each bot machine therefore started on one or two gateways.

Each run had 3 zones, 3 lock and 3 log replicas on 3 to 6 cores each, and 3 copies of each chunk. Settings were the defaults,
apart from the lease journal that the checker reads; version 0.1.0 also committed its heaps at the start. The figures below come from one run each, and
apart from [repair](#repair) from builds of 0.1.0. The first full run below and the scaling runs
had heaps of 2 GiB for lock replicas, and 6 GiB for log replicas and gateways. Shortened runs omit the restart that empties
the caches. [Benchmarks](../../docs/benchmarks.md#several-machines) has the commands.

## The whole map, and many bot machines

| | `standard.yaml --size full` | The same, earlier build | `standard.yaml` on 760 machines, shortened | `crowd.yaml`, shortened |
|---|---|---|---|---|
| Build | 3213a42 | b95e5a5 | 208c733 | Before a01df94 |
| Stored chunks | All 40,005,625; 576 GiB | All | 512 x 512 | 768 x 768 |
| Gateways x cores | 4 x 6 | 4 x 5 | 12 x 4 | 6 x 4 |
| Machines of the 60 workers; stores x cores | 15; 30 x 3 | 10; 27 x 2 | 15; 6 x 3 | 15; 6 x 3 |
| Bot machines; all machines | 8; 64 | 5; 53 | 720 of one core; 760 | 12; 46 |
| Idle round trip | About 2 ms | 2.8 ms | 2.2 ms | 2.7 ms |
| Warm-up; measured time | 90 s; 300 s | 90 s; 300 s | 35 s; 25 s | 60 s; 60 s |
| Failed edits | 0 | 0 | 0 | 0 |
| `ack` p50 and p99 | 30, 68 ms | 29, 73 ms | 32, 92 ms | 29, 77 ms |
| Worst class's `ack` p99 (limit) | 88 ms (50) | 96 ms (50) | 137 ms (50) | 104 ms (100) |
| Worst group's visibility p99 (limit 100) | 81 ms | 142 ms | 167 ms | 88 ms |
| Generator lag p99 (valid up to 5) | 2.7 ms | 2.0 ms | 3.6 ms | 2.2 ms |
| Server cores in use, without the tunnel | 21.5 | 20.8 | 23.0 | 20.6 |
| Invariants | **Not checked** | Hold | Hold | Hold |

- **Standard.** The worst class is trades between distant players, which wait for a lease handover. The first run's other
  classes have 59 to 73 ms, and its slowest edit took 250 ms. A store's machine failed permanently about 12 s into its
  measurement and was not replaced, so the audit could not run. Its latencies omit machine steps.
- **The earlier build** ran on machines selected for low steal time. Its world held edits from an aborted attempt, so 1% of
  edits were rejected.
- **760 machines.** One gateway's machine lost half of its time, and the gateway [shed](../../docs/regions.md#gateways) two thirds
  of its load.
- **Crowd.** Distant trades miss the limit. All other limits hold.

## Scaling to 120,000 players

This is `tenfold.yaml` with its players, homes and machines scaled, followed by a kill of the lock leader. Every 2,000 players
have a gateway and a bot machine, of 4 cores each. Every 4,000 have a worker on 2 or 3 cores. The scenario asks for 40 gateways
and 240 workers at full size. Each run had 60 s of warm-up and 40 s of steady load; the last had 70 and 60.

| Players | 12,000 | 30,000 | 60,000 | 120,000 |
|---|---|---|---|---|
| Build | 208c733 | 32a9358 | a01df94 | 32a9358 |
| Players in the town | 800 | 1,067 | 1,511 | 2,400 |
| Stored chunks; stores of 3 cores | 2000 x 2000; 12 | All; 30 | All; 30 | All; 30 |
| Gateways; workers; all machines | 6; 3; 34 | 15; 8; 75 | 30; 15; 112 | 60; 30; 187 |
| Idle round trip; generator lag p99, ms | 1.8; 2.3 | 1.5; 1.7 | 2.2; 2.4 | 2.2; 3.0 |
| Saved edits/s; none failed | 35,402 | 86,273 | 171,147 | 340,429 |
| `ack` p50 | 24 ms | 27 ms | 31 ms | 53 ms |
| Worst class's steady `ack` p99 (goal 100) | 80 ms | **109 ms** | **161 ms** | **366 ms** |
| Worst group's visibility p99 (limit 100) | 80 ms | 83 ms | **142 ms** | **556 ms** |
| Chunk load p99 (limit 200) | 61 ms | 82 ms | 149 ms | **12,050 ms** |
| Server cores in use; per 1,000 players | 13.1; 1.09 | 33.0; 1.10 | 57.5; 0.96 | 109; 0.91 |
| Leases at the lock leader's kill | 297,025 | 754,305 | 1,502,205 | 3,110,146 |
| Longest chunk outage in those 15 s | 198 ms | 319 ms | 412 ms | **1,730 ms** |

Cores per player stay within the goal of 1.25 times the first point, and no session expired. At 120,000 players, packets
queued on about half of the gateways' machines. They shed players in waves, whose view loads saturated the stores. Shedding
has a lower rate limit than in that build, with an unmeasured effect at this size. The log leader's machine also lost a quarter
of its time during the failover phase.

## Faults

This is `faults.yaml` with 12,000 players, on the build and deployment of `crowd.yaml` above, with a round trip of 2.2 ms. No
edit failed. It misses one limit: recovery after the lock replicas' partition takes 3 s instead of 2, because each replica
accepts about 250 TLS connections at once.

| Fault | Worst second's p99, ms | Slowest edit, ms |
|---|---|---|
| Lock leader killed, with 261,520 leases | 199 | 441 |
| Lock leader paused for 4 s | 335 | 582 |
| The town's worker paused for 3 s | 1,680 | 2,044 |
| Log leader killed | 195 | 283 |
| A store killed | 66 | Under 250 |
| A gateway killed | 1,410 | 1,818 |
| Each lock replica cut off for 5 s | 7,606 | 7,856 |

The next run had a smaller deployment: 4 gateways on 5 cores each, and 60 workers on 36 cores. Its round trip was 1.5 ms, and
`bench` marks it invalid for a generator lag of 7 ms. Each p99 is that of the fault's phase of 15 to 60 s.

| Fault | p99, ms | Slowest edit, ms | Failed edits | Expired sessions |
|---|---|---|---|---|
| None | 238 | 1,129 | 0 | 0 |
| One zone's disks at 100 operations/s for 10 s | 166 | 1,901 | 0 | 0 |
| One zone's clocks stepped by 300 s and back | 143 | 412 | 0 | 0 |
| One zone cut off for 12 s, with a gateway | 3,940 | 7,102 | 0 | 20 |
| Power loss of one zone for 8 s | 3,588 | timeout | 0.04% in 50 s | 22 |
| A store's machine destroyed | 173 | 6,471 | 0 | 0 |
| Power loss of all servers for about 5 s | timeout | timeout | 40% in 60 s | 46 |

A failed edit expired or got no answer in 10 s; no acknowledged edit was lost. The zone's power loss itself delayed edits by at
most 3.4 s. The timeouts came after its restart, when seven workers compiled on each 4 cores. For the same reason, edits timed
out for 49 s after the power loss of all servers. The cause of the slowest edits after the store's loss is unknown.

All faults were external, so the invariants `lock_majority` and `no_isolated_saves` had no fault to check against.

## Repair

`repair.yaml --size full` **passes**, in one run of build 29e54df: 12,000 players, 98 GiB per copy, and
`commitlog.retention_budget_bytes=128MiB`. It had 30 stores of 4 cores, 4 gateways of 8, 60 workers on 20 machines of 4, and 8 bot machines.
A script injected the faults at the scenario's times, into fixed stores instead of the busiest or a random one. No edit failed.

| Under the standard load | Result | Limit |
|---|---|---|
| A wiped store has copied and compared its 10.5 GB, each partition once | 77 s | 120 |
| A store with a truncated file is repaired | 16 s | 120 |
| A store returns after 4 minutes, and has caught up | 18 s | 30 |
| Bytes that it received from peers | 75 MB | 1,500 |
| Worst `ack` p99 of a group and phase; slowest edit | 68 ms; 2.5 s | 100; none |
| Worst visibility p99 of a phase | 83 ms | 200 |

Counted from the wipe to the last copy, the rebuild ran at about 155 MiB/s, below the goal of 200. The link's capacity was not measured
in this run; a store of an earlier one received 113 MiB/s of plain TCP.

[One machine](../../docs/performance.md#other-scenarios) has its own figures.

With all nodes on one machine of 8 cores, four runs filled three stores with custom data at 20 MB/s for two minutes, and then rebuilt one
under 500 edits/s in 33 to 51 s. Every edit was saved, with medians of 13 to 58 ms, but **the p99 was 0.9 to 4.3 s during the fill, and 0.8
to 2.5 s during the rebuild**. Two of the fills had write stalls. The journal (`journal/design/rebuilds.md`) has every run.

## Commit log

Three replicas (8 cores, 6 GiB heaps, build 32a9358) served 8 synthetic workers on 2 machines and fed 9 synthetic stores on 3,
with TLS, fsync and 2 million fences. The round trip was about 2 ms, and an edit takes 84 bytes in the log. Each rate ran for
8 s in each of three runs, and latencies are the worst worker's.

| Offered edits/s | Accepted, thousands/s | p50, ms | p99, ms |
|---|---|---|---|
| 200,000 | 200, 200, 200 | 10, 12, 10 | 20, 24, 21 |
| 360,000 | 360, 359, 360 | 10, 15, 11 | 21, 34, 32 |
| 540,000 | 539, 539, 538 | 16, 34, 22 | 38, 159, 99 |
| 750,000 | 596, 690, 600 | 587, 323, 522 | 689, 563, 817 |
| 1,000,000 | 556, 497, 556 | 882, 682, 863 | 1,475, 2,582, 1,594 |
| 1,500,000 | 588, 221, 389 | 1,282, 2,905, 1,744 | 1,771, 4,802, 2,557 |

The stores received exactly three times the accepted bytes. **The goal of one million is missed.** The lowest peak is 1.75 times
the edits of `tenfold.yaml`, and 1.5 times its 33 MB/s, so there is only one log.
Earlier builds (`journal/design/log-throughput.md`) peaked at up to 920,000 on other machines.

## What did not run

- **1,000 machines.** The largest run had 760.
- **`tenfold.yaml` with its own 40 gateways, 240 workers and 300 s.**
- **Five replicas** at full population.
