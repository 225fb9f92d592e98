# store-24: A disk with edits of a lost history was accepted as an intact copy

Suspected by a model that reviewed operator-8, and reproduced in the simulator.

**Symptom.** A store was empty when a rollback was accepted. It later started on its old disk, which had an edit that no other store had.
Its copies counted as verified. When another store stopped, a player could not log in.

**Cause.** The log accepts any witness in the range that a rollback has skipped, because stores may have some of those positions. The
store then followed the log on top of the lost edits.

**Fix.** A rollback skips a fixed number of positions beyond those of all reporting stores. A copy at one of them is marked as damaged before it is
served, and is replaced once two peers have confirmed theirs.

**Cost.** Every copy of that disk is fetched again, although only differing rows are transferred.

**Second fix.** The model-run testers `x3` and `x4` showed that the first was incomplete. If the other stores had received the lost edit but not flushed it,
their witnesses covered its position, so the copy was not recognized. No wrong answer followed, but with another store down the chunk was
unavailable while status said that edits were being saved, and with the third emptied, partitions stopped. The log now keeps each partition's continuation
position in `RollbackTable`, and its feed names the partitions that a store follows from a later position of the lost range. The positions are
not part of the recovery state, because that must fit one page of a store's witness file.

**Cost of that.** Version 4 of the log's snapshot, with one position per partition and accepted rollback, and a new version of the feed protocol. Earlier snapshots still open.

**Second rollback.** The model-run tester `y2` put the same old log directories back twice, and accepted both rollbacks, before the disk returned.
`RollbackTable` is only in the log's state, so the second rollback lost the first's entry. Only the first fix then applies, for 192 changes of the log's leader.
The store discarded no copy, and status said `fully replicated`. No answer was wrong, but reads failed while another store was down, and `world compare` later
outvoted 22 copies. With one rollback, the store discarded 23 copies.
With two such stores it was worse than reported: in the simulator they outvoted the third, and a player saw the discarded edit.

**Third fix.** Every rollback skips 2^32 positions. If a copy is over 2^31 positions behind the continuation of the first recorded rollback after it, an
unrecorded rollback lies between them, and the feed says so. The store gives the copy the branch position -1. The rule for copies from before an operator's choice then applies:
the copy is not served, has no vote, and is kept if it equals a current copy. It is no source of a replay either, nor is any copy whose position the log has not checked yet.

| Option | Why not |
|---|---|
| Stores keep the table | It does not fit the witness file's page |
| Distrust a position whose incarnation is lost, unless a table entry ends where that range ends | Needs a further rule after 192 leader changes. By reading, it also misses two ranges that have merged because one partition's best copy was still in the first |
| Mark the copy as damaged | Two correct copies that lag would need an operator |
| Mark it as migrated | Two such copies would have two votes, and one with more edits stops the partition as forked |
| Compare every lagging copy after any rollback | Delays the ordinary recovery by a full read |

`replacesReturningCopyAfterSecondRollback` and `replacesTwoReturningCopiesAfterSecondRollback`, with 0 and 193 leader changes, failed without it.
`servesCorrectCopiesThatReturnAfterSecondRollback` requires that correct copies are kept.

**Tests.** `RollbackStoresTest.replacesReturningCopyOfLostHistory` failed without the first fix, and `replacesReturningCopyWhoseEditThePeersHadNotFlushed`
without the second. `LogStateMachineTest.snapshotKeepsDiscardedPositionsOfEachPartition`. On real processes, the returning store of `x4`'s case discarded 23 of 32
copies. With a second store down, those partitions have one copy and stay unreadable, which status now says. Once that store returned, all
values were right without an operator, also with the third store emptied.

**A related suspicion** was that the log refuses to continue from six or more stores. `continuesFromManyRunningStores` passes unchanged with 6 and 9.
If the log crashes under load, stores with different partitions can end at different positions. The refusal is then right, since an edit may be incomplete.
