# Independent promise check

The latest check is [that of regions, slow nodes and continuous backups](promise-check-continuous-backup.md).

The `checker` module reads the servers' own audit trails and was written with them, so both could share a wrong
assumption. This check shares no code with it, and judges only what clients send and receive. **On `5a82b0c` it found no
lost edit and no wrong answer in nine runs with 810,779 saved edits. On overloaded cores, five runs exceeded the 200 ms of P4,
and one of 4,000 simulator seeds failed on liveness.** On `208c733` it found no
broken promise in ten runs with 1,135,715 saved edits, and on `5b0afc6` none in six runs with 509,012. The check of `4e0a101`
found no wrong answer in ten runs with 845,187 saved edits, but on saturated cores, visibility exceeded its 200 ms twice.

## Runs on `5a82b0c`

Three clusters and the simulator shared 32 cores with other builds and tests, at load averages of about 70 to 260.

| Seed | Replicas | Faults and settings | Saved edits | Expired | Slowest delta |
|---|---|---|---|---|---|
| 81001 | 3 | All 15 store faults; retention budget of 4 MiB; 32 partitions | 169,848 | 0 | **363 ms** |
| 81007 | 3 | 5 store faults; 16 MiB; 256 partitions | 94,411 | 0 | **428 ms** |
| 81004 | 5 | 3 store faults; 5 stores; 4 MiB; `random` routing | 21,615 | 52 | 127 ms |
| 81002 | 5 | Three times two lost disks in each group; 6 membership changes; a snapshot every 1,000 entries | 135,496 | 23 | **277 ms** |
| 81008 | 3 | 3 membership changes | 38,744 | 25 | **353 ms** |
| 81006 | 5 | Trading; 10 fault rounds with 57 overlapping faults | 200,368 | 0 | 149 ms |
| 81003 | 3 | Trading; 7 rounds with 44; `random` routing | 28,400 | 17 | 165 ms |
| 81009 | 5 | Trading; 3 rounds with 16; `random` routing; worker cache of 512 KiB | 17,726 | 80 | **851 ms** |
| 81005 | 3 | `PromisesIT`: all 14 of `FaultType`; backup under load, and restore | 104,171 | 399 | 106 ms |

All but 81005 used the [same workload and checker](#method) from a driver outside the repository, with three new schedules.
Each ran for a fixed time, so a slow run has fewer faults. After each fault, all nodes had to serve, the world had to be
fully replicated, and every player had to save edits.

- **Store faults.** Flipped bits, truncation or deletion of table, write-ahead, audit, manifest and `CURRENT` files; wiped and
  rolled-back disks; stops of 15-25 s. Some repairs were interrupted by two crashes. After file damage, all workers restarted, so that they read from the stores.
- **Replica faults.** A minority of both groups, with the leaders, was wiped, rolled back or corrupted at once. Replacing,
  growing and shrinking were interrupted by kills of one node, its role or the cluster.
- **Trading.** Each player step offered up to three more trades, half of them to four players. Up to three nodes at once were paused,
  killed, delayed, cut off from one role in either direction, or had their clock stepped.

| Promise | Result |
|---|---|
| P1, P2, P3; the order of P4 | No violation of any check |
| P4, 200 ms | **Not shown.** Five runs exceeded it before their first fault. Three rehearsals on `09f4fd2`, each alone on 8 cores, had 88, 94 and 106 ms. Two on the shared cores had 461 ms there, and 101 ms on `e5e3c22`. |
| P5 | Clients sent 1,244 edits during six outages of the lock majority in the trading runs, and none was answered `SAVED` meanwhile |
| Final outcomes, resends, logins, submission order, confirmations | No violation in 596 expired edits, 29,666 repeated replies, 32,453 edits of superseded clients and 245,870 confirmations |
| A carried image is never stale | `BALANCES` and `ONE_HISTORY` held for 90,938 saved trades and at least 91,995 carried images |
| A store repairs damaged files by itself, and serves no damaged row | Held for 14 faults. In 81001 and 81007, new workers and gateways then read the same final state from each store alone. |
| A store behind the log's retention catches up from a peer | At least 134,846 replayed audit records |
| Copies agree | `world compare` had no finding after any of the driver's runs; no sample showed an outvoted copy or a delta conflict |
| Two of five disks may be lost; a crash in a membership change needs only a restart | Held for 12 lost disks and 9 changes |

Not checked on this commit: a real power loss, separate machines, the upgrade from 0.1.0, wrong rows and forks on real stores, damage
while a store runs, foreign directories, a rollback of a majority, quotas and cost limits, and faulty plug-ins.

### Simulator seed 81001692

Of 4,000 seeds from 81,000,000, this one fails with `liveness: edits have no outcome`. It is not fixed.

1. Stores 1, 2 and 3 hold partition 3, and all crash. Store 1 gets a wrong row and restarts.
2. Store 3 exceeds the seed's `store_replacement_timeout` of 3 s. Store 0 copies the partition from store 1, matches it, and replaces store 3.
3. Store 2 returns. Stores 0 and 1 have one vote together, so no two independent copies agree, and the partition stops.
4. Store 3 returns with a copy that predates the wrong row. It is no longer assigned and has no vote, so the partition stays stopped.

The two waiting players have their records in partition 3, and the simulator has no operator who chooses a branch. A diagnostic
replay that chose store 2 replaced both wrong copies and passed every check. Stopping is the documented result, and all
three copies had a fault. The cluster could still resume by itself if a replaced store's copy caught up and voted.
While those edits waited, gateways repeatedly suspended their worker, because it completed no other request.

### Other findings

- `RandomFaultRun` exempted every omitted node from ending as `RETIRED`. In 1,000 seeds from 90,000 that was 640 nodes, of which
  only 5 were unknown to their group. It now exempts only an omitted node that has never served, which selects those 5.
- If a finished `cluster remove` is repeated while the group is down, its timeout says that the node "stays listed as
  retiring", although it is unlisted.

## Runs on `208c733`

| Seed | Replicas | Faults and settings | Saved edits | Expired | Slowest delta |
|---|---|---|---|---|---|
| 71001 | 3 | Upgrade from 0.1.0, node by node; 59 faults | 116,283 | 0 | 75 ms |
| 71002 | 3 | 80 players; two gateways congested in turn; 28 faults | 147,977 | 0 | 94 ms |
| 71003 | 3 | Placement changes; 65 faults; 5 workers; worker cache of 512 KiB, queue of 32 requests | 129,395 | 0 | 156 ms |
| 71004 | 5 | Placement changes; 58 faults; 1 MiB, 16 requests; a snapshot every 500 entries | 116,947 | 0 | 106 ms |
| 71005 | 5 | Upgrade from 0.1.0; 54 faults; a snapshot every 1,000 entries | 174,455 | 0 | 115 ms |
| 71006 | 3 | Placement changes; 58 faults; `random` routing; 1 s deadline; 16 partitions | 71,504 | 2,738 | 104 ms |
| 71007 | 3 | `PromisesIT`: all 14 of `FaultType`; backup under load, and restore | 80,227 | 467 | 83 ms |
| 71008 | 5 | The same; a snapshot every 1,000 entries | 86,994 | 484 | 80 ms |
| 1 | 3 | As 71007, with servers and clients on 2 cores (9 minutes) | 139,384 | 428 | 148 ms |
| 71009 | 3 | Three machines with 4 cores, one per zone. Power loss of each zone, and three times of all (twice under load, one of those in a partition). Two partitions. | 72,549 | 5 | 73 ms |

All passed, as did 5,000 simulator seeds from 71,000,000. Runs 71001 to 71006 and 71009 used the
[same workload and checker](#method) from a driver outside the repository, with the plug-in and, on one machine, the overlapping
faults of the [previous check](#runs-on-5b0afc6). The first attempts at 71001 and 71005 ended without a verdict through
[mistakes in the check](#mistakes-in-the-check), and ran again with the same seeds after those were fixed.

| Promise | Result |
|---|---|
| P1, P2, P3; the order of P4 | No violation of any check |
| P4, 200 ms | Held for all 1,042-4,409 deltas of each run's interval without faults |
| P5 | `NO_SPECULATION` held. With all three zones apart for 8 s, clients sent 427 edits, and none was answered `SAVED` meanwhile. |
| Final outcomes, resends, logins, submission order, confirmations | No violation in 4,122 expired edits, 40,086 repeated replies, 20,986 edits of superseded clients and 323,993 confirmations |
| Available while a minority is down | The four zone failures stopped all saves for 0.4, 1.5, 1.6 and 1.9 s |
| The cluster resumes after a power loss of all | After 10.6 and 12.4 s, of which 0.8 and 3.2 s preceded the restart command |
| Wiped and rolled-back disks catch up; replicas can be replaced; backup | Held in every run with such a step |

| Promise or change since 0.1.0 | How it was exercised | Result |
|---|---|---|
| Rolling upgrade | 0.1.0 created the cluster and the world. Nodes changed version under load in a random order that interleaved the roles, with 20 s of overlapping faults after each third. | No violation in any mix of versions |
| A grant reaches its recipient once | One in 11 of the workload's random edits is a grant to a random player | `BALANCES` held for 50,029 saved grants in the driver's runs. Workers of 0.1.0 rejected 15,605 as unknown, with no effect. |
| A shed player resumes elsewhere and loses no edit | The workers' messages to one gateway were delayed by up to 120 ms for 45 s. Other roles failed during the second half. | Clients received 71 such disconnects, with 129 edits unanswered. 70 resumed at another gateway, after 160 ms on average and 1.4 s at most; the workload replaced the other with a new login. |
| Shedding is paced, and spares new connections and recently shed players | The same run | Every disconnect was a paced `UNAVAILABLE`. The youngest connection was 10.03 s old, and no gateway shed a player twice. |
| Copied configuration, keys, plug-ins and bootstrap state survive a power loss | All three machines lost power 28 s after `cp` without `sync`, with 1,475 edits saved | A control file, copied at the same time and read by no node, was empty on each. The configuration, keys and plug-in were intact, and all nodes restarted. |
| Machines continue after placement changes, and new ones start | 64 producers in separate areas, and on one machine 30 more that were installed during faults. Workers were killed, stopped, paused, started, resumed and replaced. After each change, every producer had to step twice before the next. | Always within 6 s, at periods of 0.5 and 2 s. In 161,890 steps, no count decreased or exceeded what its period allows since the installation. |
| Views stay correct when subscriptions move in batches | Store faults; gateways counted at least 2,620 moves of a partition | `MONOTONIC_VERSIONS`, `ONE_HISTORY` and `waitForMarkers` held |

## Runs on `5b0afc6`

| Seed | Replicas | Faults and settings | Saved edits | Expired | Slowest delta |
|---|---|---|---|---|---|
| 61001 | 3 | All 14 of `FaultType`; backup under load, and restore | 85,863 | 424 | 78 ms |
| 61002 | 5 | The same; a snapshot every 1,000 entries | 86,371 | 426 | 174 ms |
| 61003 | 3 | 70 faults; worker cache of 512 KiB, queue of 32 requests | 93,472 | 0 | 79 ms |
| 61004 | 5 | 72 faults; 1 MiB, 8 requests; store cache of 4 MiB; a snapshot every 500 entries | 68,558 | 0 | 109 ms |
| 61005 | 3 | 77 faults; 512 KiB, 64 requests; `random` routing; 1 s deadline | 39,805 | 1,509 | 120 ms |
| 61007 | 3 | Three machines with 4 cores, one per zone; 2 MiB, 128 requests. Power loss of each zone, and three times of all (twice under load, one of those in a partition). Three partitions, one of them one-way. | 134,943 | 19 | 157 ms |

All passed, as did 5,000 simulator seeds from 61,000,000. The last four runs used the [same workload and checker](#method)
from a driver outside the repository. Runs 61003 to 61005 overlapped faults of up to four nodes: kills, stops, pauses, full and
partial partitions, slow and full disks, and clock steps. Between those, each had delayed batches, a lost lock majority, wiped
disks and a pause of the busiest worker.

Run 61006 passed on the three machines with 231,247 saved edits, but does not count: its faults were scheduled too late, and
began after the load had ended. A rehearsal on `02cba95` without faults had a delta of **216 ms** while two clusters shared 6 cores.

| Promise | Result |
|---|---|
| P1, P2, P3; the order of P4 | No violation of any check |
| P4, 200 ms | Held for all 1,101-1,671 deltas of each run's interval before the first fault |
| P5 | `NO_SPECULATION` held. With all three zones apart for 12 s, clients sent 421 edits, and no edit was answered `SAVED`. |
| Final outcomes, resends, logins, submission order, confirmations | No violation in 2,378 expired edits, 19,178 repeated replies, 12,818 edits of superseded clients and 164,116 confirmations |
| Available while a minority is down | Three of the five zone failures stopped all saves for 1.9-2.2 s; the others for less than 0.5 s |
| The cluster resumes after a power loss of all | After 12 and 14 s, of which 3 and 4 s preceded the restart command |
| Machines continue; wiped disks catch up | Held in every run with such a fault |
| Rolled-back disks, replaced replicas, backup | Held in 61001 and 61002 |

| Change since `4e0a101` | How it was exercised |
|---|---|
| Gateway drain, and listening only once served | 19 graceful stops and restarts during other faults, and three kills 10-80 ms after SIGTERM |
| Request window after retries | The small queues; workers counted at least 141,000 retries |
| Lazy custom data | Half of the sites had `--chunk-bytes 50000`. A plug-in kept one count in a chest and in the custom data of up to two chunks, one of which repeatedly crossed 4 KiB. It adds a surplus item if they disagree, and did not in 59,601 saved edits. |
| Terrain re-reads and eviction | The small caches, with about 400 chunks in use |
| Hedged reads | Paused and partitioned stores; at least 1,200 hedged reads |
| `jvm.reserve_heaps` | On in all runs but 61001, with 4,000-8,000 MiB per machine |
| Early batch closing, RS256 tokens | Defaults in all runs |

The plug-in's check can fail: with a worker that discards 1 in 100 loads of custom data, `waitForViews` timed out.

## Method

`PromisesIT` runs 40 SDK clients at eight sites in eight areas. They move counted and unique items, grant, trade, place and break
contended blocks, set off explosions, resend answered edits, change gateway, and log in twice while the first client still
edits. Effects commute, and a new login resends its predecessor's unanswered edits, so the replies determine the final
state. New clients read it back after all servers were killed, or lost power, once more.

- **Machines.** 32 conveyors circulate items in four pairs of chests, which players use too. Clients cannot count steps, so
  a pair has one balance. After each fault, every player must see a step.
- **Explosions** toggle whole spheres in up to eight chunks, so each observed block's final type is a parity.
- **`EXPIRED`.** One fault pauses all stores until an edit reaches its deadline. Another slows the log's disks under large
  explosions until one is shed.
- **Reconnects.** A player edits one of the 49 chunks in view and reconnects at once. Confirmations count as observations.
  After each fault, every client must have all such edits, with no further voluntary reconnect that would repair its view.
- **Membership.** `cluster add` and `cluster remove` replace both leaders under load.

## Runs on `4e0a101`

| Seed | Replicas | Faults and settings | Saved edits | Expired | Slowest delta |
|---|---|---|---|---|---|
| 41001 | 3 | All 14 of `FaultType`; backup under load, and restore | 90,719 | 372 | 127 ms |
| 41002 | 5 | The same; a snapshot every 1,000 entries | 86,362 | 445 | 117 ms |
| 41007 | 3 | As 41001, with the test of `6d46d3e` | 70,994 | 365 | 69 ms |
| 1 | 3 | As 41001, with servers and clients on 2 cores (6.5 minutes) | 114,605 | 450 | **234 ms** |
| 41003 | 3 | 97 overlapping faults; a store replaced; 16 partitions | 67,439 | 0 | 96 ms |
| 41004 | 5 | 102 overlapping faults; a paused worker | 65,854 | 0 | 126 ms |
| 41005 | 3 | 60 overlapping faults; delayed batches; no lock majority; `random` routing; 1 s deadline | 22,284 | 2,995 | 149 ms |
| 41006 | 3 | 126 overlapping faults; wiped and rolled-back disks; 19 Raft snapshots installed | 81,372 | 0 | 76 ms |
| 51003 | 3 | Six machines in three zones. Power loss of each zone, and four times of all (once in a partition, once in recovery). Four partitions, one of them one-way. | 117,017 | 8 | 180 ms |
| 51005 | 5 | The same machines and faults, at the same time | 128,541 | 9 | 114 ms |

All passed, as did 10,000 simulator seeds from 41,000,000. The last six runs used the same workload and checker from a driver
outside the repository. Overlapping faults hit up to three nodes at once: kills, stops, pauses, one-way and partial
partitions, slow and full disks, and clock steps. Runs 41003, 41004, 41006 and 51005 took a snapshot every 200 to 2,000 entries.
The first attempt at 41003 ended without a verdict, because a process of an aborted run held the new store's port.

Two earlier runs on `5c21f20` passed with 227,367 saved edits. Three clusters shared 8 cores, and the slowest deltas took 167
and **213 ms**. The third was aborted for time while a store was replaced at 1.5 partitions a second.

## Promises and their evidence on `4e0a101`

| Source | Promise | Evidence |
|---|---|---|
| P1 | A saved edit survives any minority, and all workers and gateways | `DURABILITY`, `BALANCES` |
| P2 | Edits are atomic and applied once; items are conserved | `BALANCES`, for each item type, unique item, block, crater shell and conveyor ring |
| P3 | One history; no stale write | `ONE_HISTORY` and `BALANCES`, with the busiest worker paused and its batches delayed |
| P4 | Versions increase across reconnects; only committed ones are shown | `MONOTONIC_VERSIONS`, `COMMITTED_VIEWS` |
| P4 | Nearby players see an edit within 200 ms | The last column above: from reply to delta, over 1,200-2,500 deltas before the first fault. Printed, not asserted. |
| P5 | Nothing is saved without a lock majority | `NO_SPECULATION`. With all three zones apart, no edit was saved from 0.7 s after the cut until it ended 12 s later. Clients had full windows then, and sent only one new edit. |
| Guarantees | `REJECTED` and `EXPIRED` edits are never applied | `BALANCES` and `STABLE_OUTCOME`, with 3,044 edits past their deadline and 1,600 shed |
| Guarantees | The cluster resumes by itself after a power loss of all | After 21-27 s, of which 3 s preceded the restart command. Up to ten JVMs shared 4 cores, and took 7-13 s to start. |
| Consensus | Wiped and rolled-back nodes catch up; replicas can be replaced | Every node serves and every player saves edits after each fault |
| Consensus | Available while a minority is down | In 5 of 12 zone failures, one whole second had no save; none had two. This fits the 1.5 s session term of a worker with all sites. |
| Rules, worker | Machines continue after failures | A visible step after each fault, or after each schedule of the last six runs |
| Protocol | A resend gets the first outcome | `STABLE_OUTCOME`, on 31,768 repeated replies |
| Protocol | A login disables earlier connections | `SUPERSESSION`, `BALANCES`; 14,774 edits of superseded clients |
| Protocol | A new login sees nothing stale; snapshots and deltas reproduce the state | `FRESH_LOGIN`; views converge to the computed balances |
| Protocol | A confirmed chunk is current | `ONE_HISTORY` and `waitForMarkers`, on 234,284 confirmations |
| Protocol, SDK | Edits run in submission order; the SDK reconnects, resends and reopens containers | `SUBMISSION_ORDER`; every edit gets an outcome |
| Backup | It has every edit saved before the command, and no partial edit | The restored world equals a prefix of each player's edits, although conveyors ran |

## Proof that the check can fail

Each `PromisesIT` run requires all ten checks to fail on a falsified history. It requires `BALANCES` to fail for one lost
conveyor item, one wrong block and one applied `EXPIRED` explosion, and judges the backup as if it were the final world.
Servers with deliberate defects gave these results:

| Defect | Result |
|---|---|
| A shed edit runs, and is answered `EXPIRED` | `BALANCES` failed |
| An occasional explosion omits its second chunk | `BALANCES` failed |
| A conveyor destroys the item in 1 of 20 ticks | `BALANCES` failed |
| The same in 1 of 200 ticks | Passed. Only one such tick fell within the 20 s of load, and `world census` showed no loss in the types that it counts completely. |
| Conveyors move nothing | `waitForMachineSteps` timed out |
| A gateway confirms every copy of version 0 | `waitForMarkers` timed out |
| A grant goes to its sender | `waitForViews` timed out |
| A worker ignores placement changes in 1 of 16 slots | One of the driver's 64 producers stopped at the third change |

## Mistakes in the check

- Players emptied the conveyor chests, and then each step exchanged one tracer for another, which looked like stopped
  machines. The audit trail showed the steps. Chests now have a second item type that only conveyors move.
- The planner gave 98% of the machine steps to one worker, so a fault of a random worker usually hit an idle one. Faults now
  select the busiest. For the same reason, only the run with `random` routing has sustained lease handovers.
- One run of the whole suite failed in the self-test, which had falsified a superseded request. A review found four more ways
  to fail by chance, and `6d46d3e` removes them.
- In the first attempt at 71001, the driver restarted a stopped 0.1.0 gateway with the new version, and its own check of the
  nodes' versions ended the run.
- In the first attempt at 71005, `delayBatches` sent `ClearFaults` to a worker that it had just resumed, and the control
  connection's keepalive timed out before the reply. The worker's log shows that it applied the command 99 ms later.
  `delayBatches` now repeats that idempotent command once on a new connection. No check, limit or fault duration changed.

## The defect that the check of 823ed63 found

Seed 8012849 left all three log replicas `RECOVERING` permanently. Replica 2 was wiped and refilled while its disk became
full. It applied its rejoin entry from memory and reported `SERVING` with no entry on disk. That allowed the next disk
to be wiped; a restart of replica 2 then left two empty disks, and the group correctly refused to elect a leader. An
operator who replaces disks one at a time could have done the same.

`SERVING` now waits for the local fsync of the rejoin entry. The voting status still changes when the entry is applied:
votes and acknowledgements already wait for all earlier writes, and delaying it would make a replica with a slow disk
request another rejoin entry at each heartbeat. The regression test fails without the fix, and the seed now passes.

## Not checked here

In the checks up to `208c733`, these rested on the project's own tests:

- every promise at more than 80 editing players, including lock convoys and failover with 200,000 leases ([scale](scale.md));
- the pace of a gateway's drain, which at 600 players a second takes under 70 ms here, and the limit on hedged reads;
- the number of machine steps, since a lost or repeated whole step keeps a ring's balance; crafting, chain
  explosions and faulty plug-ins;
- the rate, floor, stop and suspension of load shedding, and shedding under real processor or network saturation;
- the client's backoff after handshake timeouts, the batching intervals of large clusters, and Reno congestion control;
- grants to players who have never logged in, an upgrade across real machines, and a downgrade;
- that small edits are never shed; `NOT_SENT` and `UNKNOWN` after a timeout;
- token checks, rate and size limits, slow readers, movement and nearby players;
- `WORLD_RESTORED`, and a store failure during a backup;
- election times, corrupt files, a failure during a membership change, and growing from 3 to 5 replicas.

A client cannot see whether a stale write reached the log, only that none took effect.
