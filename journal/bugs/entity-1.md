# A late entity passed through a protected chunk

Found by an independent, model-run tester. After a worker's pause of 4 s, a boat ended behind a chunk whose interceptor vetoes every arrival. Above 320 blocks/s, no pause was needed.

**Cause.** A crossing moved the entity straight to the chunk of its present position. A veto then stopped it at that position, clamped to its old chunk, which can be off its path.

**Fix.** `PathExit` finds where the path last left the storing chunk, in steps of at most a block, and the crossing goes only there. The next one follows a tick later.
A rule that extends the motion of a late entity takes the same way. Storing the tick of the last crossing would also replay loops, but changes a format.
The last exit needs no state, and a skipped loop ends on the side of the barrier where it began.

**Cost.** A late entity needs one edit and one tick for each chunk, and none moves faster than a chunk per tick.

**Test.** `EntityTest.crossesNoChunkWithoutItsInterceptor` runs 200 random paths, late and fast ones among them, against a wall of chunks.
