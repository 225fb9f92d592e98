# store-34: A disk from between two rollbacks stops the commit log

Found by a model that tested the fix of [store-24](store-24.md) on real processes, and reproduced in the simulator. It is fixed for correct clocks.

**Symptom.** The log and all stores were rolled back to one set of disk images, the rollback was accepted, and edits were saved. Then they were rolled back to the same images again.
One store later started on its disk from between the two rollbacks. All three log replicas exited with `reassigned_position`. No discarded edit was served.
In another run a change of leader made the second rollback skip further, and the store replaced its copies without an operator.

**Cause.** An accepted rollback skips a fixed number of positions after the last one that any node reports. No node of the second rollback had seen the first, so both histories
use the same positions. The returning store's witness names another incarnation at an assigned position, which is also how an unaccepted rollback appears.

**Fix.** The leader skips 2^32 positions after its Unix time in microseconds, if that exceeds every reported position. The log assigns far fewer than a million positions
per second, so the first history lies in the second's lost range, and the rules of store-24 apply unchanged. The proposer computes the position, and the command
already carried it, so no format and no replay changes.

| Option (only the last was built) | Why not |
|---|---|
| A random skip | Half of the returning stores would be ahead of the log, which also stops it |
| Recognize the forgotten rollback in the store's incarnations | The positions would still collide, so all copies must be marked durably before the witness is replaced. A lost or lagging witness file hides the conflict |
| Add the time since the disks' last record to the skip | A rollback to newer disks would continue at a lower position than an earlier one to older disks |
| Add the whole Unix time to the skip | Positions exceed 2^53 after five rollbacks |
| Skip to the Unix time | Chosen. Positions have 16 digits afterwards, and a varint of one takes 8 bytes instead of 5 |

**A guard that the clock alone weakened.** With the clock set back, the returning store is ahead of the log, and the log's position is in that store's lost range.
The ancestry check then had no incarnation to compare, so `--accept-partial-edits` continued from the discarded history. A leader now stops if a store's history has
skipped the log's position by 2^31 or more. That also refuses a true ancestor if a later rollback merged it into a lost range, which needs a partition without any copy or over 192 changes of leader.

**Still open.** The clock does not separate the histories if it was set back between the rollbacks. Nor does it if the disks come from a third rollback less than 72 minutes
before the second, because their positions are then ahead of the clock. The log stops as before. No disk has anything else that orders the two rollbacks.

**Tests.** In `RollbackStoresTest`, `replacesReturningCopyFromBetweenTwoRollbacksToSameDisks` failed in two of its four cases without the clock, and `continuesFromNoStoreWhoseRollbackSkippedEndOfLog` without the guard.
`replacesReturningCopyFromBetweenTwoRollbacksAfterClockSteppedBack` is an expected failure. The first form of these tests passed, because `DiskDamage.rollBackDisk` keeps a store's `log-witness`, which names the first rollback.
