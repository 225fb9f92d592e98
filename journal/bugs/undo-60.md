# undo-60: A deposit was repaid although an exchange had withdrawn it

Found by an independent, model-run tester. A player deposited 64 gold in a shared chest. After the selected range, one edit withdrew them and deposited 1 dirt. The undo gave the player the chest's other 64 gold.

**Cause.** Only an edit with one sender and one recipient counted as a return (undo-46).

**Fix.** An exchange between its author and a container that is public or the author's own counts too, item by item. An exchange with another player or that player's container does not, because one side may be a price.

**Cost.** One read of each container that has such an exchange.

**Test.** `UndoOppositeTransfersTest.repaysNoDepositThatAnUnpricedExchangeHasWithdrawn`.
