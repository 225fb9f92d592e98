# Documented exceptions of the core

A model checked each against the code and the docs.

| Exception | Verdict |
|---|---|
| X1: an edit that arrived before a partition can be saved during it | **Fixed** by [core-3](../bugs/core-3.md) (`IsolatedWorkerTest`), and checked in every run since [core-23](../bugs/core-23.md). A batch that ran and was confirmed before the cut may still commit. No fix is possible for that: a cut can begin after any last check. |
| X2: `partition_check: lease_only` saves while cut off | **Fixed** by core-3, which removed the mode. A cluster file that names it is refused. |
| X4: a restart of all needs every replica, and one restart stops a group with a replica down | No wrong result or loss: the group waits, and status names the replica. For a restart of all, no fix is possible while one disk may be old: two restarted replicas cannot tell whether the third has the only copy of a committed entry. The second case is **open** as [hang-9](../bugs/hang-9.md). |
| X5: edits are saved on a shortened history after a rollback of most disks | **Fixed** by [core-5](../bugs/core-5.md), [core-6](../bugs/core-6.md), [core-17](../bugs/core-17.md) and [core-20](../bugs/core-20.md) (`LogRollbackTest`, `LockRollbackTest`). What remains is a rollback of which no reporting node has a record, which cannot be told from a restart. That includes a store's last half second, if every store, worker and gateway restarts too. Closing that window would need an fsync on the stores before each reply. It is beyond the promised minority of failures. |
| X6: `force-rejoin`, memory snapshots and an fsync that is not durable can lose edits | Not under default use. `force-rejoin` needs `--accept-data-loss`. The other two break the failure model invisibly: a resumed process has no restart to notice, and a disk that lies loses what it has acknowledged. |
| X7: two replicas whose verdicts differ both exit | No wrong result or loss. It needs a faulty replica and another that is down, and stopping is what prevents a wrong answer (`VerdictMonitorTest`). |
| X8: limits of 16,777,215 sessions and 2,047 restores | No wrong result or loss. Both numbers are part of each unique item id, and the limits refuse instead of repeating an id. With 60 workers, the first needs 280,000 sessions of each. |
| X9: fast session expiry has conditions | No wrong result or loss. Otherwise a session expires after its term of 1.5 s. |
| X17: machine steps are skipped, and machines beyond `limits.machine_count` do not run | No wrong result or loss. A skipped step changes nothing, a step receives its tick and so can account for elapsed time, and none is saved twice ([core-2](../bugs/core-2.md)). Machines beyond the limit stay stored, and are logged and counted. |

## Leads of the core

| Lead | Result |
|---|---|
| A lock rollback repeats unique item ids | Real; core-5 and core-17. |
| Repeated lock elections restart a session's term, or the revocation timeout | Real; [hang-13](../bugs/hang-13.md) and [hang-17](../bugs/hang-17.md). |
| Slow decoders or declarations; a stack overflow in a chunk's tables | Real; [core-10](../bugs/core-10.md) and [core-15](../bugs/core-15.md). |
| One unavailable partition stops a player's later edits | No. They wait for one deadline, and then run (`SlowResourceTest`, `WorkerAvailabilityTest`). Only the player's own record is needed for that. |
| `revocation_timeout` equals the edit deadline | Harmless. A pinning edit began before the revocation and so ends first, and a session outlasts refused renewals for a term (`SlowResourceTest.contendedLeaseThatNeverLoadsEndsNoSession`). |
| A cluster file that omits a voter | Real, and a case of hang-9: nothing restarts that voter. `cluster remove` no longer writes such files, and the consensus page has the repair. |
| A log leader with an old cluster file moves partitions back to a retiring store | True by the code, and not run. It needs a host that has missed the documented copy of the file. A move keeps three copies, so stopping that store then equals the failure of one store. |
