# Runs of 0.4.0 and 0.5.0 on an idle machine

Each row is one run on a virtual machine with 32 cores, as root, with 16 server cores unless stated. All invariants held in each, unless its row says otherwise.
None alternated with an earlier release, and the rows of one table differ in several changes, so they show causes only where the effect is large.

## What limits `dense.yaml`

These runs had 75 to 80 s of warm-up instead of 120, and 40 or 60 s measured. The times are of all edits. `player_link` is that of the builders' slowest 1% of block edits.

| Commit and variant | p50, p99, ms | `player_link`, ms | Cores; of them gateways | Steal, cores | Conclusion |
|---|--:|--:|--:|--:|---|
| c00e5ff3 | 86, 2,180 | 2,353 | 14.6; 5.9 | 0.39 | |
| With 22 server cores | 34, 519 | 760 | 18.1; 8.2 | 0.01 | A gateway's loop saturates although cores are free. The stages behind it take 17 ms. |
| With 80 GiB | 29, 1,290 | 1,422 | 14.3; 5.9 | 0.01 | One collection per gateway, and the same tail |
| With 8 gateways | 80, 388 | 310 | 15.2; 6.9 | 0.01 | Now every stage queues, so the total must fall too |
| With batches of 5 and 2.5 ms | 28, 184 | 197 | 14.6; 6.2 | 0.00 | Taken for a gain of the intervals, which the next rows refute |
| A later build, batches of 6 and 3 ms, collectors at nice 5; invalid for its 34 GiB | 86, 2,820 | 3,188 | 15.1; 6.2 | 0.68 | Collections take two to four times as long |
| 90cd2f14 with timers, batches of 5 and 2.5 ms | 47, 1,850 | 2,336 | 15.2; 6.2 | 0.01 | Each gateway has 264,000 chunks: [players are outside their regions](dense-gateways.md#players-outside-their-regions) |
| ad1f82b2 | 44, 3,770 | 5,983 | 15.4; 6.9 | 0.61 | Edits still time out 95 s after the cold start |
| Without shedding; invalid for its generator lag | 1,210, over 10,000 | 9,669 | 15.2; 6.4 | 3.35 | With that steal time, 37% of the edits fail |
| cc4476be, with the planner's fixes and the full warm-up | 25, 83 | 41 | 15.2; 7.0 | 0.03 | Edits time out for 80 s, and then none fails. The worst class has 130 ms, and visibility 445. Each gateway collects for a third of the time. |

So the load is at the capacity of 16 cores, and a run's result depends on whether it has recovered from its cold start.

## Other scenarios

| Scenario | Commit | Result | Worst p99, ms | Cores | Steal, cores | Notes |
|---|---|---|--:|--:|--:|---|
| `standard.yaml` | An early build with entities | Passes | 36 | 11.6 | 0.27 | Variants in slices. Raft batches of 3 ms saved 0.3 cores of replicas, with no higher p99. |
| `standard.yaml` | 90cd2f14 with timers | Passes | 30 | 11.4 | 0.01 | |
| `standard.yaml` | About fbb7e309 | Fails | 36 | 11.6 | 0.12 | One group's visibility p99 is 106 ms |
| `crowd.yaml` | c00e5ff3 | Passes | 33 | 12.8 | 0.02 | 48 GiB |
| `repair.yaml` without `long_outage` | The early build with entities | Fails | 223 | 14.1 | 0.23 | Redundancy returns after 68 s |
| The same | About f08ccb8e, with grouped commits of copies | Fails | 182 | 13.7 | 0.02 | 54 s; two edits in a million fail |
| `sites.yaml` | ad1f82b2 | Passes | 94 | 2.9 | 0.00 | |
| `chat.yaml` | About fbb7e309 | Passes | 13 | 3.8 | 0.02 | Messages take 40 ms at the median and 76 at p99, and none is lost |
| `survival.yaml` | The early build with entities | Fails | Over 10,000 | 14.8 | 0.10 | 79% of the edits fail |
| `survival.yaml`, 40 s measured | About fbb7e309 | Fails | Over 10,000 | 15.6 | 0.36 | 41% fail; gateways collect without a break; 4,270 view errors |
| `survival.yaml` | cc4476be | Fails | Over 10,000 | 15.7 | 0.06 | 35% fail, and 12,300 view errors by the check before its second correction. It did not drain; the invariants' result was not kept. |
| `standard.yaml` | cc4476be | Passes | 34 | 12.1 | 0.03 | |
| `upgrade.yaml` | cc4476be | Fails | 150 | 13.2 | 1.47 | No edit failed, and no limit was missed. The reason was not kept. |

One round of `compare` at about f08ccb8e gave 93,000 edits/s in `town` and 46,000 in `spread`, against 301,000 and 327,000 of batched PostgreSQL.
At cc4476be, `town` had 131,000, and `spread` 77,000 on one worker. Version 0.1.0 had 297,000 and 207,000. The suspects are credits, which split a player's burst into several frames, the deferred optimization within a warm-up
of 16 s, and a planner that no longer gives `spread` to one worker.

## The standard load against 0.3.0 and the first version

These runs of `standard.yaml`, whose file is the same in all three commits, ran in this order on one machine. 88b6e801 has the servers of the release candidate.
**Each commit was measured by its own `bench`.** Only that of 88b6e801 staggers its scrapes of the nodes' metrics, which lowers the p99, so part of the gain in latency is the benchmark's. Cores and memory do not depend on that.

| Commit | Result | Worst p99, ms | p50, p99 of all edits, ms | Visibility p99, ms | Chunk load p99, ms | Cores | GiB | Seconds with failed edits | Steal, cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| ea34ef7d | Fails | 56 | 15.1, 46 | 85 | 54 | 12.6 | 52 | 7 | 0.009 |
| 88b6e801 | Passes | 29.6 | 12.0, 22 | 71 | 13 | 11.2 | 31 | 5 | 0.006 |
| ea34ef7d | Fails | 51 | 13.1, 42 | 79 | 40 | 11.6 | 52 | 1 | 0.005 |
| 88b6e801 | Passes | 30.5 | 11.6, 23 | 72 | 14 | 11.3 | 31 | 0 | 0.004 |
| ea34ef7d | Fails | 77 | 15.9, 61 | 102 | 72 | 13.0 | 52 | 9 | 0.013 |
| 88b6e801 | Passes | 31.8 | 12.2, 24 | 73 | 13 | 11.6 | 31 | 0 | 0.005 |
| fa01146 | Fails | Over 10,000 | 114, over 10,000 | 755 | 61,700 | 14.8 | 31 | 88 of 90 | 0.01 |

The failed edits were all in the warm-up, except in fa01146, where 18% of the measured edits failed. It ran only once.

## The last builds of 0.5.0

Rows are in the order of their runs. Commits marked * were on branches, with scripts or switches that are not on main.

| Scenario | Commit | Result | Cores | Steal, cores | Figures |
|---|---|---|--:|--:|---|
| `upgrade.yaml` | 5ac981fa | Fails | 12.6 | 0.005 | All limits met, with a worst p99 of 48 ms, but the upgrade took 455 s of a phase of 450. That probably also failed the run of cc4476be. A lock or log replica takes 7 to 10 s, a store or worker 11 to 16, and a gateway 43 to 47. 112 machine steps were skipped, and edits failed in seconds 5 to 9 of the warm-up. |
| `overload.yaml` | bc68eb86 | Fails | 3.9 | 0.003 | 3.3% fail in `capacity`; goodput ratios 1.36 and 1.40; p99 273 ms in `recovered`, and 142 in `recovered_again` |
| `faults.yaml` | bc68eb86 | Passes | 12.3 | 0.009 | Chunk outages of 435, 184 and 179 ms for the three lost leaders, and 1,571 for the paused worker; 49 GiB |
| `players-100.yaml` | 5ee89504 | Passes | 1.6 | 0.002 | Worst p99 15 ms; 4.0 GiB. It ran beside the next row, on other cores. |
| `players-1000.yaml` | 5ee89504 | Passes | 2.6 | 0.002 | Worst p99 12 ms; 7.2 GiB |
| `operations.yaml` | bc68eb86 | Fails | 14.0 | 0.004 | p99 165 ms with slow disks, 516 in the partition, infinite in the power loss and 823 in the rolling restart; redundancy after 39 s. No player's edit failed after the first 10 s of the warm-up, but 37,900 machine steps were skipped. |
| `survival.yaml`, 20 cores | de8fb0a4* | Invalid | 17.3 | 0.98 | Generator lag 2 s; 2.4% fail; 3,535 view errors, by the check before its last correction |
| `dense.yaml` | de8fb0a4* | Fails | 15.1 | 0.00 | Worst p99 160 ms, visibility 421; edits time out for 80 s |
| The same, with gateways' `-Dc2=true -XX:JavaPriority9_To_OSPriority=0` | de8fb0a4* | Fails | 15.0 | 0.00 | Worst p99 138 ms, visibility 443; edits time out for 50 s |
| Cold start and power loss | 0d03c69d* | Fails | 15.0 | 0.008 | See [saturation](saturation.md#why-the-priority-was-removed), "Unchanged" |
| The same, with the priority of saturated workers | b5a4a75c* | Fails | 15.0 | 0.006 | The same table |
| `standard.yaml` | 194ba60f* | Passes | 11.1 | 0.005 | Worst p99 29 ms. The flush delay stayed at 60 ms after the warm-up. |
| `overload.yaml`, with that priority | b5a4a75c* | Fails | 4.0 | 0.004 | It never recovers: 16% fail in `recovered`, and 6% in `recovered_again`. **`convergence` was violated**, with a visibility p99 of 5.5 s and a check that read the views 3 s after the drain. 2a27f834 lets that check wait; the run was not repeated. |
| `survival.yaml`, 20 cores | 24948209* | Fails | 16.3 | 0.02 | Players' worst p99 95 ms, visibility 232; no failed edit and no view error; 903 machine steps skipped |
| `dense.yaml` | 24948209* | Fails | 14.9 | 0.007 | Worst p99 86 ms, visibility 291; edits time out for 113 s of the warm-up of 120 |
| `overload.yaml`, with less inlining | 2ed1a411 | Fails | 3.9 | 0.003 | 0.44% fail in `capacity`; goodput ratios 1.21 and 1.11; p99 148 ms in `recovered`, and 427 in `recovered_again`. One run each does not show whether that change helps. |
| `upgrade.yaml`, with a phase of 540 s | b68f7f57 | Fails | 12.7 | 0.005 | The upgrade took 469 s, with a worst p99 of 55 ms and no failed edit after second 12 of the warm-up. **`reconnect_max_ms` was 152, where no reconnection may occur.** The logs were not kept, so the number, time and cause are unknown. 745 machine steps were skipped. |
