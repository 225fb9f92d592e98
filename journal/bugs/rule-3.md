# rule-3: the first seller owns every settlement

**Found by.** The independent, model-run tester `undo`, and `access`.

**Symptom.** An undo of the world's first seller took strangers' items, and a ban with `--suspend-machines` stopped all
auctions.

**Cause.** `SettleAuctions` had no `findOwner`, so the engine attributed its steps to the player whose edit had started the
machine.

**Fix.** The rule declares that the machine has no owner. This applies to stored machines once the new jar is deployed; steps
recorded earlier keep their author.

**Test.** `AuctionPluginTest.attributesSettlementToNoPlayer`.
