# client-30: Deploying the movement check corrected every walking player

Found by the independent, model-run tester `paths`. After `plugins deploy` enabled the check, each player's next move was corrected, and the edit after it rejected.

**Cause.** The gateway subscribed to a player's nearby blocks only after a move with the check on. At the first such move it had none, so it waited for none, and an unknown block is solid.

**Fix.** It subscribes before it decides whether a move must wait.

**Test.** `RuleReplacementTest.acceptsFirstMoveAfterMovementCheckIsDeployed`, which failed before the fix.
