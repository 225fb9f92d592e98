# client-25: Lost replies moved a player back

Found by the independent, model-run tester `sdk`. At the reconnection, a neighbor saw the player jump back 38 to 57
blocks.

**Cause.** The hello named the origin of the oldest unanswered edit, although that edit had an outcome.

**Fix.** The hello also names the range of unanswered edits and the position after them. The gateway selects by its
outcomes.

**Cost.** Three fields in the hello.

**Test.** `EditOriginTest.resumesAtCurrentPositionIfOnlyRepliesWereLost` and `positions.test.ts`.
