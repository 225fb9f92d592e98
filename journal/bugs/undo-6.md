# An undo treated skipped edits as reverted

Found by the independent, model-run tester `undo`. Items left another player's newer private chest, a restore blocked its own reversal,
and stolen items were not followed through a skipped trade.

**Cause.** The plan ignored every edit that the command was going to attempt, whatever the result.

**Fix.** Each pass is planned from the results so far, and a worker applies those of the current step. What is not reverted stays a
later write and a transfer.

**Cost.** A command repeats its passes until none progresses, so it sends a skipped edit more often. The time was not measured.

**Test.** `UndoItemsTest.followsItemsThroughASkippedEdit` and `takesNothingFromTheContainerOfASkippedReplacement`.
