# client-27: A second reconnection undid a teleport

Found by the independent, model-run tester `paths`. An edit was lost, a rule teleported the player, and the client reconnected twice before that
edit had a result. The second login was at the old position.

**Cause.** Both SDKs named the oldest edit's origin in each hello. The gateway ignored it only in the login that completed the teleport.

**Fix.** A hello names no origin from before the last teleport.

**Test.** `EditOriginTest.keepsTeleportThroughTwoReconnectionsWithOlderEdit` and a case in `positions.test.ts`. Both failed before the fix.
