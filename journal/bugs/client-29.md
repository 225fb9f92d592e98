# client-29: A reconnection moved a player back through a wall

Found by the independent, model-run tester `paths`. A player walked around a wall, touched it or kept walking nearby, and lost the connection.
The player was moved back by 27 blocks, or waited over 45 s for a replay of all moves.

**Cause.** The gateway saved a position only at a straight distance of 32 blocks. The SDKs keep 2,048 moves, and none from before a correction, so
their path no longer included the saved position.

**Fix.** With the movement check, the gateway also saves after a path of 32 blocks, and at a correction.

**Cost.** With the movement check, a player who walks in a small area causes as many saves as one who walks straight.

**Test.** Both cases of `MovementCheckTest.staysBehindWallAfterCrashWithIncompleteHistory` failed before the fix.
