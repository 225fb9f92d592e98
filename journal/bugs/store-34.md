# store-34: A disk from between two rollbacks stops the commit log

Found by a model that tested the fix of [store-24](store-24.md) on real processes, and reproduced in the simulator. It is open.

**Symptom.** The log and all stores were rolled back to one set of disk images, the rollback was accepted, and edits were saved. Then they were rolled back to the same images again.
One store later started on its disk from between the two rollbacks. All three log replicas exited with `reassigned_position`. No discarded edit was served.
In another run a change of leader made the second rollback skip further, and the store replaced its copies without an operator.

**Cause.** An accepted rollback skips a fixed number of positions after the last one that any node reports. No node of the second rollback had seen the first, so both histories
use the same positions. The returning store's witness names another incarnation at an assigned position, which is also how an unaccepted rollback appears.

**Why it is open.** No change was tried. The log must stop for an unaccepted rollback, and has no record that distinguishes the two cases. A random skip would make the collision unlikely,
but a store from the higher range would then be ahead of the log, which also stops it.

**Test.** `RollbackStoresTest.replacesReturningCopyFromBetweenTwoRollbacksToSameDisks` is an expected failure. Its first form passed, because `DiskDamage.rollBackDisk` keeps a store's `log-witness`, which names the first rollback.
