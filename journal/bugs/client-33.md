# client-33: A reconnection just after a correction moved a player back through a wall

Found by `PositionPropertyTest`, in the simulator. A player walked around a wall, touched it, and lost the connection 15 ms after the correction.
The next connection put the player on the wall's other side.

**Cause.** The SDKs discarded their path at a correction, and relied on the [save at that correction](client-29.md). A new login or a
gateway's crash can precede that save.

**Fix.** Both SDKs keep their path up to the corrected position. Only a teleport discards it.

**Test.** `MovementCheckTest.staysBehindWallIfSaveAtCorrectionIsLost` and a case in `positions.test.ts`. Both failed before the fix.
