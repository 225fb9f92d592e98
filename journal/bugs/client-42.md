# client-42: After the movement check was deployed, a reconnection moved a player back through a wall

Found by the independent, model-run tester `w2`. The player had walked around the wall before the deployment, and stood still.

**Cause.** The saved position was before the wall, and a client keeps no path while the check is off.

**Fix.** A change of content starts the [timed save](client-41.md) of each connected player who has moved.

**Cost.** Up to one save per connected player when the check is deployed.

**Test.** `RuleReplacementTest.savesPositionOfStandingPlayerAfterMovementCheckIsDeployed`, which failed before the fix.
