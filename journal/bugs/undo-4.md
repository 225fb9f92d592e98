# An undo took items that were sold before the theft

Found by the independent, model-run tester `undo`. A customer lost 50 gold, of which at most 1 had been stolen at the time of the sale.

**Cause.** All of a container's missing items were traced from its first selected deposit.

**Fix.** Each deposit is traced separately, from its own version of the resource.

**Test.** `UndoItemsTest.followsNoTransferThatPrecedesTheTheft`.
