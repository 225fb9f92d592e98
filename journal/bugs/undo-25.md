# undo-25: An undo skipped the edits of a partition that was stopped for a moment

Found by a sweep of `UndoFaultTest` over seeds 1 to 80.

**Symptom.** With seed 47, the last undo of all edits reported `ITEMS_MISSING` and `NOT_REPAID`.

**Cause.** One store had wrong rows and a second one crashed, so partition 2 stopped until that store returned. The first undo
had just finished its search. Since store-3 it skipped every edit of a stopped partition as `NOT_RECORDED`, here 791 of 1,457,
and it began to revert the others, following their items through the skipped ones. Later undos cannot correct saved steps.

**Fix.** An undo or preview fails before it reverts anything if an unreverted edit of its selection is in a stopped partition.

**Cost.** The operator must run the command again.

**Tests.** `ForkTest.undoSkipsNoEditOfTemporarilyStoppedPartition`.

Seeds 9, 13 and 65 of that sweep failed because of the simulator: the comparison that repairs a `WRONG_ROW` fault could start up
to 30 s after it, and so during or after the test's export. That test now starts it when its faults stop. Random seeds do not, so their
players recover and finish their edits while the wrong rows may still exist.
