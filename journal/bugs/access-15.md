# A rejection told a bystander where an entity was teleported

Found by an independent, model-run tester. A click on a cart that had just been teleported got `out of reach`, with the destination as its `target`. It still did after 21 s.

**Cause.** `findEntity` follows an entity's departures, and `requireReach` printed the position that it was given. A departure is deleted only when another entity leaves the chunk.

**Fix.** The reason omits the target, for every caller, so it also hides a player's position. A rule no longer follows a teleport that is over 10 s old. It still follows older crossings, which show nothing
that the client's own view does not, and which spare a delayed edit a rejection. An undo follows both.

A second tester found the destination in the `changed_chunks` of the reply to an action that causes the teleport. A reply now omits chunks beyond the player's largest view.

**Tests.** `EntityTest.tellsNoBystanderWhereAnEntityWasTeleported` and `PredictionTest.replyNamesNoChunkThatThePlayerCannotView`.
