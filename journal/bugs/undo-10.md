# An undo overwrote a change that retention had deleted

Found by the independent, model-run tester `duplication`. A restore removed another player's fallen sand, and its report was not
`Incomplete`.

**Cause.** Machine steps expire first, and the search for later changes ignored that.

**Fix.** Gaps in a resource's versions show where records are missing. An older edit there is `NOT_RECORDED`, no item is followed
across the gap, and the report is `Incomplete`. A removed block still returns, because it replaces only air.

**Cost.** Other changes in a chunk with machines can be reverted only while the trail has its later steps.

**Test.** `UndoCoverageTest.keepsABlockThatDeletedBlockUpdatesMayHaveWritten`.
