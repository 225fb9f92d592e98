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
