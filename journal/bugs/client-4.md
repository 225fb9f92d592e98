# client-4: Catching up ran into walls

Found by the independent, model-run tester `clients`. With the movement check, a stall or reconnection moved players
back, and their edits were rejected or never resent.

**Cause.** The SDKs and the login moved in a straight line, and chunks that were loading counted as solid.

**Fix.** With the check, the SDKs replay their last 2,048 moves. A blocked resumption starts at the saved position, and
a blocked move waits for loading chunks. Edits from before a correction are sent without a move.

**Cost.** More frames while catching up. Others can briefly see the player at the saved position.

**Test.** `MovementCheckTest` and `positions.test.ts`.
