# store-34: A disk from between two rollbacks stops the commit log

Found by a model that tested the fix of [store-24](store-24.md) on real processes, and reproduced in the simulator. It is open.

**Symptom.** The log and all stores were rolled back to one set of disk images, the rollback was accepted, and edits were saved. Then they were rolled back to the same images again.
One store later started on its disk from between the two rollbacks. All three log replicas exited with `reassigned_position`. No discarded edit was served.
In another run a change of leader made the second rollback skip further, and the store replaced its copies without an operator.

**Cause.** An accepted rollback skips a fixed number of positions after the last one that any node reports. No node of the second rollback had seen the first, so both histories
use the same positions. The returning store's witness names another incarnation at an assigned position, which is also how an unaccepted rollback appears.

**Why it is open.** The log must stop for an unaccepted rollback, and has no record that distinguishes the two cases. A random skip would make the collision unlikely,
but a store from the higher range would then be ahead of the log, which also stops it.

**Test.** `RollbackStoresTest.replacesReturningCopyFromBetweenTwoRollbacksToSameDisks` is an expected failure. Its first form passed, because `DiskDamage.rollBackDisk` keeps a store's `log-witness`, which names the first rollback.

**A failed attempt.** The commit "Separate two rollbacks to the same disks by the wall clock", which its successor reverts, lets a rollback skip to the Unix time in microseconds.
It passed four simulated cases and one run on real processes. But that position is about 1.8 × 10^15, and a restore starts generation n at n × 2^48, which is 2.8 × 10^14 for the first.
Positions would therefore decrease at a later restore. That was found by reading; no test combined the two. The attempt also failed if the clock was set back between
the rollbacks, and needed a new guard, because `--accept-partial-edits` then continued from the discarded history.

| Option that was not built | Objection |
|---|---|
| A random skip | Half of the returning stores would be ahead of the log, which also stops it. |
| Recognize the forgotten rollback in the store's incarnations | The positions still collide, so all copies must be marked durably before the witness is replaced. |
| Add the time since the disks' last record to the skip | A rollback to newer disks would continue at a lower position than an earlier one to older disks. |
