# undo-64 (open): A buyer who paid through a shared chest loses the goods

Found by an independent, model-run tester. A buyer puts coins in a thief's shared chest. The thief withdraws them, and gives the buyer stolen gold.
The undo takes the gold, and returns the coins only to the chest. The preview names the buyer, and the totals stay exact.

**Cause.** `SeparatePayments` counts only a transfer straight into a selected player's inventory (undo-36).

**Options.** None is built. To count every deposit in a container that the thief then withdrew from would make the victim of each theft a buyer. The rule needs to tell those apart.

**Test.** `UndoOppositeTransfersTest.buyerWhoPaidThroughAChestKeepsTheGoodsUnlessRepaid`, marked as a known bug.
