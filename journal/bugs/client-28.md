# client-28: The SDKs replayed a loop of moves too late

Found by the independent, model-run tester `paths`. It was a regression of the fix of [client-4](client-4.md).

**Symptom.** During an outage, a player walked through a door and back, and closed it. At the next step, the SDK replayed that walk, and the movement
check corrected the player and rejected an edit.

**Cause.** An edit at the gateway's position needs no move, so the index of the reached waypoint stayed before the loop.

**Fix.** A route continues from its last waypoint at the gateway's position. After a login, a position that the path has several times counts as its
last occurrence up to the next edit's origin.

**Test.** `MovementCheckTest.doesNotReplayLoopThroughDoorThatWasClosedSince` and a case in `positions.test.ts`. Both failed before the fix.
