# client-34: A reconnection after `RETRY` corrected a legal walk

Found by `PositionPropertyTest`, in the simulator. With the movement check, a player walked on while an edit waited for the rate limit, and
reconnected. The SDK replayed old moves through a door that was closed since. The player was corrected, and the edit was rejected.

**Cause.** The gateway accepted and saved positions beyond the origin of an edit that it had not admitted. The SDKs looked for the saved position
before that origin, and found an earlier visit. Choosing the right visit would not suffice: edits that were saved meanwhile can block the way back.

**Fix.** With the movement check and `EDIT_ORIGINS`, every move waits until the edits that got `RETRY` are admitted, for at most 30 s.

**Cost.** In such a game, a player whose edit rate is exhausted stands still for others, and gets no new chunks, until it recovers.

**Test.** `MovementCheckTest.resumesBeforeOriginOfRetriedEdit`, which failed before the fix.
