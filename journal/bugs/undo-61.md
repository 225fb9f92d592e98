# undo-61: A buyer lost goods that were delivered by a drop

Found by an independent, model-run tester. A buyer gave a thief 30 coins, and picked up the stolen gold that the thief dropped. The undo took the gold, and the buyer had neither.

**Cause.** A separate payment (undo-36) protected only a single transfer from the thief's inventory to the buyer's.

**Fix.** It protects the first player on the items' path after the thief, whatever containers are in between. `--take-from-buyers` still follows the items.

**Test.** `UndoOppositeTransfersTest.buyerWhoPaidInASeparateEditKeepsGoodsThatWereDropped`.
