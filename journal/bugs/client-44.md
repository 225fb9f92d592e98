# client-44: The console put a guest 114 blocks above a plug-in's water

Found by the independent, model-run tester `w2`. In a world whose sea is at y 62, the guest stood at y 176, and no column was in reach.

**Cause.** `getFreePosition` returned the built-in terrain's sea level for every column of water.

**Fix.** It returns the height of that column's top block.

**Test.** "stands in the top layer of water at any height" in `input.test.ts`, which failed before the fix.
