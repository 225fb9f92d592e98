# undo-55: A seller kept a stolen price and got the goods back

Found by an independent, model-run tester. A thief bought diamonds with 50 stolen coins, and the seller withdrew the coins from the shop. After the undo the seller had both, and the victim nothing.

**Cause.** Nobody followed the price. The purchase did not, because that would only repay the thief, and the theft stopped at the purchase. The last pass then returned the goods alone.

**Fix.** If a theft's items end in a selected purchase, that purchase follows as much of its price as the theft needs, and returns the goods for it. The seller is then a later holder, whom a preview names.

**Test.** `UndoItemsTest.followsAStolenPriceThatTheSellerHasWithdrawnAndReturnsTheGoods`.
