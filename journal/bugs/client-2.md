# client-2: Edits and moves from before a teleport took effect

Found by the independent, model-run testers `history`, `views` and `clients`. Edits were saved at the destination, a
late move undid a teleport, and a reconnection repeated one.

**Cause.** The gateway guessed by time and distance whether the client knew of a teleport.

**Fix.** With the new feature `EDIT_ORIGINS`, the client acknowledges a teleport, and names the last one in each edit
and hello. The player record needs no new key: it keeps the teleport until that acknowledgement. Clients without the
feature keep the old rule, as their frames lack the information.

**Cost.** Each edit carries its origin.

**Test.** `EditOriginTest`, `MovementCheckTest` and `positions.test.ts`.

The model-run tester `origins` found a regression of this fix: a hello acknowledged a teleport, but named the origin of an older,
resent edit, and so moved the player back. Such a login now stays at the destination, from which the client replays its moves
(`EditOriginTest.keepsTeleportWhenOlderEditIsResentAtReconnection`).
