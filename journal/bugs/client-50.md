# client-50: A query overtook a paced move

A lead of the independent, model-run tester `w2`, confirmed with unit tests of both SDKs.

**Symptom.** After `moveTo`, a query was answered for an earlier position if the move had to wait, as after a reconnection. A query that checks
reach then gave a wrong answer.

**Cause.** Both SDKs pace moves by the speed limit and send them after earlier edits, but sent queries at once.

**Fix.** A query records the player's waypoint, and is sent once the connection has moved the gateway to that waypoint or a later one.

**Regression.** The model-run tester `y1` found that queries timed out while the gateway trailed a fast player: its steps rarely landed on a query's waypoint.
A waypoint now also counts as passed once the gateway is at least as near to the player's current position. On a curved path that can be early, for a position no further from the player.
`sendsQueryWhileGatewayTrailsMovingPlayer` and its TypeScript counterpart failed before that.
The model-run tester `y5` then showed that this also held before any move had been sent, if the player had turned back. It now needs a move toward that waypoint or a later one
(`sendsQueryAfterMoveOfPlayerWhoHasTurnedBack`, and its counterpart).

**Cost.** A query waits as long as the moves before it, and so for edits that wait for the window. In Java that counts toward its timeout of 10 s.

**Test.** `WildhearthClientTest.sendsQueryAfterPacedMove`, and "sends a query after a paced move" in `player-client.test.ts`. Both failed before the fix.
