# client-61: the entity clock stays behind after a stall

**Found by** an independent, model-run tester. Twenty seconds after a stall of 4 s, a client still drew a cart 12 blocks from its position.

**Cause.** The SDKs take a world time that is over 500 ms behind for a correction, and the gateway sent that time only with a change.

**Fix.** The gateway repeats the time every second while the client has an entity. Released SDKs adopt any later reading, so they need no change.

**Cost.** About 10 bytes and at most one frame a second for each such client.

**Test.** `SlowLinkOutputTest.correctsEntityClockAfterStall`.
