# undo-65 (open): A seller keeps the stolen price and gets part of the goods back

Found by an independent, model-run tester, as a remainder of undo-55. A thief buys 10 diamonds with 50 stolen coins, and resells 4. After the undo the seller has the 50 coins and 6 diamonds, and the victim nothing. The totals stay exact.

**Cause.** In a partial reversal, a party that does not get everything back keeps all that the edit gave it, while the selected player still gives up the rest.

**Options.** None is built. A proportional refund needs a price per item, which only the edit's rule knows. Leaving the goods with the thief would repay nobody.

**Test.** `UndoOppositeTransfersTest.sellerKeepsNotBothThePriceAndTheReturnedGoods`, marked as a known bug.
