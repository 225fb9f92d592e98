# An undone auction's id was used again

Found by the independent, model-run tester `operations`. A bid of 50 gold for 10 diamonds bought 1 dirt.

**Cause.** The example counted its ids in custom data, which an undo restores.

**Fix.** It takes them from `createUniqueItem`, whose ids never repeat.

**Cost.** Auction ids are not consecutive.

**Test.** `AuctionPluginTest.reusesNoIdOfAnAuctionThatAnUndoHasRemoved`.
