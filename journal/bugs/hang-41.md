# hang-41: entity views exhaust a gateway's heap

**Found by** an independent, model-run tester. Five players near 20,736 entities each, all with containers of 256 slots, ended a gateway with a heap of 384 MiB.

**Cause.** Entity views loaded 81 chunks whatever the heap governor said, and each container allocated 2 KB at once.

**Fix.** While the heap is exhausted, a view that moves covers only the 25 nearest chunks, as for blocks. A container starts with 40 slots, and grows when later ones are used.

**Not changed.** Entities are outside the cache's budget, and a gateway keeps containers that nobody has opened. As for blocks, nothing bounds the 25 chunks of each online player.

**Cost.** Distant entities are hidden during such a shortage.

**Test.** `HeapShortageTest.loadsOnlyNearEntitiesWhileExhausted`.
