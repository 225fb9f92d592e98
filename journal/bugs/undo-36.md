# undo-36: An innocent buyer of stolen items lost them and the price

Found by an independent, model-run tester.

**Cause.** The undo followed items through every later edit, and cancelled only their part of it. The buyer's payment stayed with the seller.

| Option | Result |
|---|---|
| Repay the buyer | Not built: the price may be spent, burned or a plug-in's data, and a sale may be only partly of stolen items. Only its rule knows a fair share. |
| Take nothing, and report it | Chosen. The undo stops at the first purchase on a path, because the buyer may have stored or resold the items. |

**What is a purchase.** An edit that also removed another item from a container other than the sender's, or that wrote a rule's data. Trade offers are exempt, since a
gift in the built-in game removes one, and so are conveyors' containers. A trade that the thief accepted is a selected edit, and was already reverted with its price.

**Cost and limits.** A thief can protect items by selling them to an accomplice for anything. The report names that buyer, and `--take-from-buyers` or a second `--player` recovers them.
A plug-in's gift that writes data counts as a purchase unless `--keep-data` names the key. A sale made of two separate gifts cannot be recognized.

**Tests.** `UndoPropertyTest.defaultCommandsLeaveNoBuyerPoorer` requires that no uninvolved player loses more value than they received without paying, and that the total is exact.
`UndoItemsTest.takesFromABuyerOnlyOnRequest` and `followsABuiltInTradeOnlyIfItIsAGift`.

## Payments in a separate edit

Two gifts and a sale leave the same trail, so no rule is exact. Any other item that a player gave to a selected one in the range, and does not get back, now counts as the payment for what that player received (`SeparatePayments`).
Whether a selected payment returns is known only at the end, so a preview of the whole result decides it.

Gifts between two players of whom neither is selected still count as gifts. Treating them as sales would stop the undo at any two players who share items both ways,
which `UndoPropertyTest.defaultCommandsRevertTheftsWithoutConflicts` forbids. Such a holder is now always named in a preview before losing anything (undo-35).

**Test.** `UndoOppositeTransfersTest.buyerWhoPaidInASeparateEditKeepsTheGoodsUnlessRepaid`.
