# An undone auction's id was used again

Found by the independent, model-run tester `operations`. A bid of 50 gold for 10 diamonds bought 1 dirt.

**Cause.** The example counted its ids in custom data, which an undo restores.

**Fix.** An id is a 63-bit hash of the seller and the edit's sequence number, which no undo lowers.

The first attempt used `createUniqueItem`. A rule restarts to load its record, and each restart named another one, so no auction
opened. `AuctionIT` showed that.

**Cost.** Auction ids are not consecutive.

**Test.** `AuctionPluginTest.reusesNoIdOfAnAuctionThatAnUndoHasRemoved`.
