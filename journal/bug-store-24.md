# store-24: A disk with edits of a lost history was accepted as an intact copy

Suspected by a model that reviewed operator-8, and reproduced in the simulator.

**Symptom.** A store was empty when a rollback was accepted. It later started on its old disk, which had an edit that no other store had.
Its copies counted as verified. When another store stopped, a player could not log in.

**Cause.** The log accepts any witness in the range that a rollback has skipped, because stores may have some of those positions. The
store then followed the log on top of the lost edits.

**Fix.** A rollback skips a fixed number of positions beyond those of all reporting stores. A copy at one of them is marked as damaged before it is
served, and is replaced once two peers have confirmed theirs.

**Cost.** Every copy of that disk is fetched again, although only differing rows are transferred.

**Limit.** The store knows the last 192 changes of the log's leader. An older rollback is not recognized, nor, after `--accept-partial-edits`, a copy that is ahead of
its peers but behind another partition. Such a copy is outvoted in reads, and replaced by the next comparison.

**Still open.** The model-run testers `x3` and `x4` showed the limit without that option. If the other stores had received the lost edit but not flushed it, their witnesses
cover its position, so the copy is not recognized. No wrong answer followed, but with another store down the chunk was unavailable, and with the third emptied, partitions stopped. A fix needs each partition's
continuation position in the recovery state that stores receive; it was not attempted. `replacesReturningCopyWhoseEditThePeersHadNotFlushed` is an expected failure.

**Tests.** `RollbackStoresTest.replacesReturningCopyOfLostHistory` failed without the fix.

**A related suspicion** was that the log refuses to continue from six or more stores. `continuesFromManyRunningStores` passes unchanged with 6 and 9.
If the log crashes under load, stores with different partitions can end at different positions. The refusal is then right, since an edit may be incomplete.
