# client-35: A teleport was ignored after an accepted rollback

Found by the independent, model-run tester `v3`. A rollback lost a player's teleport. The next one did not move the player, whose edits were then all rejected.

**Cause.** A teleport's number is derived from the record's version, so it can recur or decrease in another history.

**Fix.** A change of history ends each connection that has seen a teleport, and its client resumes. A hello from another history completes no teleport.

**Test.** `LogRollbackTest.appliesTeleportAfterLostOne`. Its connected case failed before the fix. For a hello with exactly the recurring number,
`EditOriginTest.appliesTeleportWhoseNumberClientHasSeenInOtherHistory` fails without the fix.
