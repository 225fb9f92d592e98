# client-24: A stall moved a digging player back

Found by the independent, model-run tester `sdk`. After an upload stall of 3 s, the player was 12 blocks back.

**Cause.** Moves were checked before the player's earlier edits had removed the blocks in their way.

**Fix.** A blocked move and the frames after it wait until those edits have reached the blocks of the check, for at most
30 s, 2,048 frames or 256 KiB.

**Cost.** A blocked move is corrected later, and a move that follows an unfinished edit needs a second path search.

**Test.** `MovementCheckTest.acceptsMoveThroughBlocksThatEarlierEditRemoves`.
