# An undo took the same items twice

Found by the independent, model-run tester `undo`. A player who owned 40 gold and received 10 stolen ones had 30 afterwards, and lost
more in each repeated command.

**Cause.** Each pass traced from scratch. Nothing recorded which transfers earlier claims had used.

**Fix.** A claim names the transfers on its path, and the journal (format 2) stores them. Later passes and commands neither follow nor
revert those parts. The paths of format 1 are reconstructed from the audit trail.

**Cost.** Journal entries are larger, and the previous release cannot read them.

**Test.** `UndoItemsTest.usesEachTransferOnceAcrossPassesAndCommands`, `restoreDoesNotRevertATransferThatAnUndoHasFollowed` and
`usesNoTransferAgainWhoseClaimWasJournaledWithoutAPath`.
