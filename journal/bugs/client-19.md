# client-19: The movement check lost its blocks

Found by the independent, model-run tester `browser`. A player who walked through air was moved back after a large edit
nearby, or when the cache was full.

**Cause.** Blocks were copied from the cache at their first use. After an eviction, the chunk counted as solid.

**Fix.** An eviction first copies the blocks of a chunk that the check has subscribed to.

**Cost.** Those copies, of at most 25 chunks per player, are outside `cache_bytes`.

**Test.** `ContentCacheTest.keepsBlocksOfMovementCheckAtEviction`.
