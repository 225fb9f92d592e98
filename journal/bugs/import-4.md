# Containers under `TileEntities` lost their items

Found by an independent, model-run tester. Some releases of FastAsyncWorldEdit write version 2 with the list name of version 1. The import created empty chests, and reported nothing.

**Cause.** The reader looked in one place for each version, and took an absent list for an empty one.

**Fix.** It reads both names at both levels, and `Items` both beside and under `Data`. It refuses contradicting copies, and any other list of compounds.

**Test.** `ForeignFileTest.importsBlocksAndChests` runs nine layouts, and `rejectsMalformedContents` has the refusals.
