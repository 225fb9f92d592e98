# An undo emptied an escrow

Found by the independent, model-run tester `undo`. Stolen gold was followed into a bid, after which no auction settled.

**Cause.** A claim took items from any container, although a rule's data accounted for them.

**Fix.** Nothing is claimed from a named record, or from a container in a chunk whose deposit also wrote data.

**Cost.** Such items are reported as missing.

**Test.** `UndoItemsTest.leavesItemsThatARuleAccountsFor`.
