# Independent review of quorums, identity, membership and verdicts

## Method

The changes to `consensus`, `commitlog`, `lock` and the membership commands were read for lost data, lasting outages and
wrong stops. Each row's input then ran on real processes under the players of `smoke.yaml` (`bench --dir`, about 190 saved
edits/s), whose checker compared the clients' histories with storage. The machine was overloaded, so the election timeout
was 600 ms, and no run is valid as a measurement of speed. Rollbacks replaced only `raft-*` files, because the lease journal
is the checker's evidence. A first attempt was discarded: without `lock.journal_bytes` the checker decides nothing.

## Runs

| Row | Input | Result |
|---|---|---|
| A1 | A log replica on another world's log directory, and on its lock directory | Exits, with its files unchanged |
| A1 | The same with a directory of 0.1.0 from a group of five | Files unchanged, but `recovering` for ever (finding 3) |
| A2 | The row's steps with 0, 1 and 2 disks wiped in the log, and with 0 and 1 in the lock group | No leader until B resumes; 14 of 14 invariants |
| A2 | Three of five log disks rolled back, two current | Resumes without a stop |
| A2 | Three rolled back and two stale; all five rolled back by 31 or 278 positions, with the stores down for 25 s | Three leaders stop in turn, and leave the marker |
| A2 | Three lock disks rolled back and forced to rejoin | The other two stop |
| A3, A4, A20 | In both groups: add and kill a replica, remove the leader, kill the workers, add another, restore the middle file, kill the group before and after unlisting. Grow the log to five and shrink it, with kills. | `cluster up` suffices each time; 14 of 14 invariants |
| A21 | One log replica restarted with another page size | It exits; the others continue |
| A6 | 4 GiB budget; 515,000 saved one-block edits over 313,600 chunks | No exit; 14 of 14 invariants; 4.09 GiB used |
| Upgrade | Five replicas written by 0.1.0, one replaced in each group: four kills during the first start; one replica down; one log and two lock directories empty; retired directories in place of current ones; two foreign lock directories | Serves once all five run. The census differs only in the item that growth timers change. The foreign pair exits. |
| Upgrade | A voter unlisted by the interrupted `cluster remove` of 0.1.0 | Waits; the documented edit of the file recovers it |
| Restore | With a cluster file that lists two retiring replicas | Serves, also after a kill of the log and stores |

After the fixes, 1,000 seeds of `RandomFaultTest` passed. The simulator passed 120 seeds with fixes 1, 2, 4 and 5.

## Findings

| | Finding | Test |
|---|---|---|
| 1 | The step from four voters to five could commit on two of the four. After a rollback of those two, the four elected a leader without the fifth. A promotion now also needs a quorum of the previous voters. | `MembershipTest.keepsCommandsOfGrowingGroupWhenTwoDisksAreRolledBack` |
| 2 | A deposed leader's own log of 0.1.0 was refused as foreign, if its peers' first entry fell within its uncommitted ones. | `IdentityTest.startsDeposedLeaderWithUncommittedEntries` |
| 3 | A log of a group of five waited for three peers in a group of three. | `IdentityTest.refusesAnonymousDirectoryOfLargerForeignGroup` |
| 4 | The adoption kept a digest of every entry in the segments, and one of each peer's: by estimate, over 100 MB for a full lock segment. Old entries are now sampled. | `IdentityTest.samplesOldEntriesOfLongLog` |
| 5 | A log that had overtaken the stores after a rollback fed them a second history. | `LogRollbackTest.logStopsWhenItHasAssignedPositionsOfStoresAgain` |
| 6 | A restore gave retiring replicas a vote, so it could not start if their host was gone. | `ClusterDirectoryTest.givesRetiringReplicaNoVoteInNewCluster` |
| 7 | If a file omitted a voter, and its replacement retired before a leader had seen it, the file was ignored for ever. | `MembershipPlannerTest`; seed 478 of `RandomFaultTest` |

The first version of test 1 also passed without the fix, because healing the network delivered the dead leader's messages.

### Detecting a second history

| Option | Result |
|---|---|
| The epoch, or Raft's term | Both histories count through the same numbers. |
| The verdict hash at the store's position | The log would need the hash of every past position. |
| An incarnation in each partition's header | Exact, but it changes the stores' format, copies and backups. |
| A random incarnation per leader, and one position per store (chosen) | 16 bytes per election. Exact for a running store; a restarted one may lack half a second. |

The incarnation of a position is that of the leader that assigned it, not the current one. Otherwise a follower that had
reached the position, but not yet the next leader's first command, would stop. The replica that feeds the store makes the
check, because by the time of a report to the leader the store could have applied the second history. Real processes did
not reach this check: without stores, the log did not advance by even 31 positions. The test advances it with markers.

## Changed tests

| Test | Judgment |
|---|---|
| `resumesWithAllFiveAfterPowerLoss` | Stricter: four must not elect a leader. |
| `MembershipPlannerTest` | It had lost the cases of an old file after a promotion and after a replacement. They are back. |
| `RandomFaultRun` | It had stopped omitting a node from the file. That is back, and found 7. A node that no leader saw listed is never told of its retirement, so omitted nodes are exempt from that one new assertion. |
| The simulator's draws | More disks and power losses. Omitted nodes are left to `RandomFaultRun`. |
| `IdentityTest`'s foreign world | Sound: only byte-identical logs are indistinguishable. |
| `givesEachNodeAtLeast128Mib` | As strict: the lock replica's share of 66 MiB is still raised to 128. |

## Limits that remain

- At the upgrade, one empty replica and one that is too far behind to compare leave two logs of which either could be
  foreign. Adopting both would let a foreign log win, so the group waits for `cluster force-rejoin`.
- A foreign log of 0.1.0 that is far behind is renamed instead of refused. Nothing is lost.
- A voter that 0.1.0 has unlisted has no address, so it must be listed again.
- Beyond a minority, edits are saved until a witness returns, and a lock follower that gets a snapshot sees no loss.
