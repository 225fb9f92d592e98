# undo-33: An undo stopped following a conveyor whose chest another player had replaced

Found by the independent, model-run tester `y3`, as a regression of [undo-27](undo-27.md). Nine of ten stolen items stayed in the conveyor's last chest.

**Cause.** The recipients' owners were read from the present containers, so the new chest made the conveyor look like a payment to two players.

**Fix.** Only containers that gained items, and have not been replaced since, count.

**Test.** `UndoItemsTest.followsItemsThroughContainerThatAnotherPlayerHasReplaced` failed before the fix.
