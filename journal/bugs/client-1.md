# client-1: edits are rejected after a teleport and a login

**Found by.** The independent, model-run tester `clients`, and `rules`.

**Symptom.** After a teleport and a reconnection or redirect, 20 of 20 edits got `player was teleported`.

**Cause.** The hello's position completed the teleport in the gateway, but only a move message saved that completion. The
worker still saw a pending teleport, and rejected every edit away from its destination.

**Fix.** `ActivePlayer` saves the completion when the login has completed the teleport. The request precedes every edit of
the connection.

**Test.** `BlockRuleAndMovementTest.loginAtDestinationCompletesTeleport`. Its first versions passed without the fix, because
a login 32 blocks from the saved position saves the position, and the completion with it.
