# Faults on real processes

## Method

Each run is a file of `scenarios/faults/`: 300 players at about 430 edits/s, on 15 to 21 processes with TLS, fsync and
default timeouts. Other work overloaded the machine (load average 60 to 250 on 32 cores), and the short runs used only the
C1 compiler. **`bench` marked every run invalid for generator lag**, and most `recovery_s` limits were missed, since p99
often exceeded 200 ms without a fault. The runs are evidence for the invariants, and not for speed.

All 14 invariants held in each run of this table.

| Scenario | Failed edits | Observed |
|---|---|---|
| `zombie-writer` | 0 | The log refused one stale batch in each phase with held traffic, and none after a plain 3 s pause |
| `lock-failover` | 0 | 200,602 leases; longest chunk outage 386 ms for the kill and 478 ms for the pause |
| `one-way-partitions`, 3 replicas, twice | 0.8%; 0 | Longest chunk outage 12.1 s; 4.5 s |
| `one-way-partitions`, 5 replicas | 0 | 4.3 s |
| `mass-failure-3`, twice | 21%; 21% | Restarts outlast the 10 s edit timeout. A rollback and a leader kill stop the group until the leader returns. |
| `mass-failure-5` | 4.9% | Only the power loss fails edits. The rollback and leader kill cause no outage. |
| `disks`, twice | 61%; 0 | The first run saved almost nothing even before its first fault, and reached 4 of 7. In the second, repairs took 6 to 23 s. |
| A real volume, shared by all nodes, full for 15 s | 9.7% | Saving resumed without a restart. RocksDB met no error, so its reaction is untested. |
| `store-outage`, 9 stores | 8.1% | 80% of the normal rate, falling to 55% as players queue behind an edit on a missing partition |
| `random-routing` | 42% | Edits time out even before the first fault |
| `soak`, 128 random faults | 11% | 915,000 saves, no unplanned exit. The longest failure periods coincide with load averages above 140. |

For the lock failover, the lease journal covers the 22 s around both elections. No session ended, no chunk lease was
released, and no resource was granted twice in a row to one session. The only releases were of player records, which
move with trades.

## Defects found

| Defect | How it showed | Fix |
|---|---|---|
| A lost or truncated RocksDB write-ahead log silently dropped audit rows | `FileDamageTest`: state had writes 0 to 149, the audit trail 55 to 149. Column families were flushed separately. Earlier tests damaged all logs at once. | Atomic flushes and log tracking |
| Damage in unread table files stayed hidden | By reading the code: only a read verified a checksum, so damage could accumulate in all copies. | `Scrubber`, which skips generated terrain. In the second `disks` run the store logged no corruption, probably because only such files were hit; `bench` now picks the newest file of a kind. |
| A backlog stayed on an area's former owner | After all workers restarted, town edits timed out until the next fault, 15 s later. The journal showed the town's leases alternating between two sessions: the first worker to start had received every queued edit. | The worker redirects queued edits. In the next run, no edit that was sent after the restart timed out. |
| Players stayed on a cut-off gateway | Half the players saved nothing for the whole of a gateway's partition; the gateway still answered pings. | It disconnects them. Tested only in simulation, since the scenario's partitions are shorter than the detection time. |

A wrong guess about the backlog: that the planner had split the town. Groups are replicated, and had survived.

## Making a zombie writer

A pause does not make one: a resumed worker sees that its session deadline has passed, and submits nothing. A partition
from all nodes also holds the lock probe that precedes each batch. The scenario therefore holds only the traffic to the
commit log, and stops the worker's renewals 300 ms later.

## Memory and disk

The 30-minute run used the code from before the fixes above, and had no corrupt or full disks. Values are peak MiB per
node in each five minutes.

| Disk | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Commit log | 24 | 35 | 40 | 33 | 33 | 38 |
| Lock service, Raft files | 1 | 1 | 2 | 2 | 2 | 2 |
| Lease journal (unlimited, for the checker) | 1 | 2 | 3 | 4 | 7 | 8 |
| Store, write-ahead logs | 28 | 29 | 27 | 31 | 31 | 32 |
| Store, tables (with an unlimited audit trail) | 29 | 41 | 48 | 53 | 75 | 70 |

| Resident memory | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|
| Lock service | 190 | 191 | 201 | 203 | 202 | 207 |
| Commit log | 314 | 318 | 330 | 342 | 366 | 293 |
| Store | 433 | 470 | 472 | 494 | 524 | 516 |
| Worker | 248 | 242 | 279 | 280 | 285 | 285 |
| Gateway | 368 | 443 | 568 | 600 | 611 | 410 |

Restarts reset memory, so this does not exclude a slow leak. After a full collection, a gateway that had run for 25
minutes had 39 MiB of live objects, and a store that had run for 19 had 36 MiB.

A separate 13-minute run without faults or checker had small limits. A 256 KiB lease journal stayed between 229 and
247 KiB once full. With a 4 MB audit trail, tables stayed between 26 and 29 MiB. The store's resident memory was still
rising at its end, from 322 to 411 MiB.

A second 30-minute run, on ada227b with `--random-faults 9001`, had 154 faults. All 14 invariants held, no edit failed
and no process exited unplanned. The servers' memory peaked at 4.7 GiB, with a `memory_drift_ratio` of 0.98. `bench` marked
it invalid for generator lag (24 ms). Disk use was not sampled again.

## Open

- Lock clients fail over with a new TLS handshake, which they abandon after 900 ms at most. That may explain the 12 s
  outage in the first `one-way-partitions` run; the second had 3 s at the same fault. Log clients stay connected to all
  replicas.
- A store copies one partition at a time. Refilling this small world took 12 to 166 s in the long run.
- Online changes with 300 players were abandoned for lack of processor time. `OnlineChangesIT` makes them with 30.
