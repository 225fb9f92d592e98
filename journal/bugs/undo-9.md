# An undo restored a cancelled offer

Found by the independent, model-run tester `duplication`. Both parties cancelled a trade offer. After an undo of the recipient, it was
accepted.

**Cause.** The second cancellation wrote an equal value, and such writes were dropped.

**Fix.** Every write counts as a later change, [also during the command](undo-19.md).

**Test.** `UndoLocationsTest.keepsALaterRemovalOfAnAbsentValue`.
