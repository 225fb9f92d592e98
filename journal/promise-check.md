# Independent promise check

The `checker` module reads the servers' own audit trails and was written with them, so both could share a wrong
assumption. This check was written from the documents, and judges only what clients send and receive. It found no wrong
answer. New simulator seeds found one availability defect, which is fixed.

## Method

`PromisesIT` runs 40 SDK clients on eight chunks in eight areas. They move counted and unique items between chests and
inventories, trade, place and break contended blocks, resend answered edits, change gateway, and log in twice while the
first client still edits. Each action's effect is independent of the state, and a new login resends its predecessor's
unanswered edits to learn their outcomes. No outcome stays unknown, so every final balance is determined. New clients
read the world back after all servers were killed, or lost power, once more.

| Run | Commit | Faults | Saved edits | Result |
|---|---|---|---|---|
| One machine, 3 replicas, seed 9101 | 285e1ac | All 11 of `FaultType`; backup under load, and restore | 51,941 | Passed |
| The same, 5 replicas, seed 9102 | a6075df | The same | 55,833 | Passed |
| The same, 3 replicas, seed 1 | 6c75f8c | The same | 68,519 | Passed |
| Nine server machines in three zones | a6075df | Power loss of a zone (2) and of all (4, one during recovery); 3 partitions, one of them one-way; a paused zone | 73,092 | Passed |
| The same | 6c75f8c | Power loss of a zone (1) and of all (3, one during a partition); 3 partitions | 44,547 | Passed |
| `bench --random-faults 77031`, `smoke.yaml` for 120 s | 285e1ac | Random | | 14 of 14 invariants; exit code 1, because generator lag was 15 ms on shared cores |
| 1,000 simulator seeds from 7,100,000 | 285e1ac | | | Passed |
| 100,000 from 8,000,000 | a6075df | | | **One failed**; see below |
| 100,000 from 8,200,000 | 6c75f8c | | | Passed |

Power loss discarded the virtual machines' unsynced writes. A script outside the repository drove the same workload and
checker there. Edits resumed 14-17 s after a loss of all machines, of which 3-4 s preceded the restart command.

## Promises

| Source | Promise | Evidence |
|---|---|---|
| P1 | A saved edit survives any minority, and all workers and gateways | `DURABILITY`, `BALANCES` |
| P2 | Edits are atomic and applied once; items are conserved | `BALANCES`, for each item type, unique item and block |
| P3 | One history; no stale write | `ONE_HISTORY` and `BALANCES`, with paused workers and delayed batches |
| P4 | Versions increase across reconnects; only committed ones are shown | `MONOTONIC_VERSIONS`, `COMMITTED_VIEWS` |
| P4 | Nearby players see an edit within 200 ms | At most 77-91 ms from reply to delta in four runs, and 129 ms in a fifth that shared its cores with the simulator; 1,500-2,200 deltas each. Printed, not asserted. |
| P5 | Nothing is saved without a lock majority | `NO_SPECULATION`; none of the 889 edits sent during two real partitions was saved before they ended |
| Guarantees | `REJECTED` and `EXPIRED` edits are never applied | `BALANCES`; no edit expired in these runs, so `EXPIRED` rests on the simulator |
| Guarantees, consensus | The cluster resumes by itself after a power loss of all; wiped and rolled-back nodes catch up | Every player saves edits after each local fault, and after each multi-machine schedule |
| Consensus | Available while a minority is down | Saves never stopped for a second when a zone lost power or was partitioned, but throughput fell by up to 99% for 2 s, and by a third to a half for up to 12 s |
| Consensus | The next disk may fail once a replica is `SERVING` | **Was broken**; now `RejoinTest.reportsServingOnlyOnceRefilledLogIsDurable` |
| Protocol | A resend gets the first outcome | `STABLE_OUTCOME`, on about 2,000 repeated replies in each run |
| Protocol | A login disables earlier connections | `SUPERSESSION`, `BALANCES`; 500-1,600 edits of superseded clients in each run |
| Protocol | A new login sees nothing stale; snapshots and deltas reproduce the state | `FRESH_LOGIN`; every client's view converges to the computed balances |
| Protocol, SDK | Edits run in submission order; the SDK reconnects, resends and reopens containers | `SUBMISSION_ORDER`; every edit gets an outcome |
| Backup | It has every edit saved before the command, and no partial edit | The restored world equals exactly a prefix of each player's edits |

## The defect

Seed 8012849 left all three log replicas `RECOVERING` permanently. Replica 2 was wiped and refilled while its disk became
full. It applied its rejoin entry from memory and reported `SERVING` with no entry on disk. That allowed the next disk
to be wiped; a restart of replica 2 then left two empty disks, and the group correctly refused to elect a leader. An
operator who replaces disks one at a time could have done the same.

`SERVING` now waits for the local fsync of the rejoin entry. The voting status still changes when the entry is applied:
votes and acknowledgements already wait for all earlier writes, and delaying it would make a replica with a slow disk
request another rejoin entry at each heartbeat. The regression test fails without the fix, and the seed now passes.

## Proof that the check can fail

Each `PromisesIT` run requires all ten checks to fail on a falsified history and state. It also judges the restored
backup as if it were the final world, a real loss of saved edits, and requires `DURABILITY` and `BALANCES` to fail.

A build without fsync lost every Raft log back to index 1 in a power loss, so that fault does discard writes. Its
read-back had not finished a minute later, when the run was stopped, so the checker gave no verdict on it.

## Not checked here

These rest on the project's own tests: machines and explosions; `NOT_SENT` and `UNKNOWN` after a timeout; token checks,
rate and size limits, movement and nearby players; `WORLD_RESTORED`, and a store failure during a backup; election
times, membership changes and corrupt files; and every promise at 12,000 players ([scale](scale.md)). A client cannot
see whether a stale write reached the log, only that none took effect.
