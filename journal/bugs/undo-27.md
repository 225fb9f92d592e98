# undo-27: An undo took items from players who never received the stolen ones

Found by the independent, model-run tester `t2`, with the auction example. A thief outbid a player with stolen gold, and the undo took that
player's refund. When one step settled two auctions, it took the proceeds of the unrelated seller.

**Cause.** The walker assigned a withdrawal to the same edit's deposits in the order of their locations. It also saw only net changes, so an
escrow that paid 19 and received 20 looked like a recipient of 1, and the refund like a payment by the thief.

**Fix.** `SlotTotals` sums what an edit's mutations removed from and added to each holding. With several senders and recipients, a payment is followed
only if the added counts equal the removed ones and its own count is unique. Plain containers that are public or have one owner, like a conveyor's, are treated as before.

**Cost.** The trail does not record who paid whom, so other such payments are reported as missing. That includes two equal prices in one settlement, and the part of a
stolen bid that replaces a refunded one: only the escrow's net gain is followed.

**Tests.** In `UndoItemsTest`, all five cases of `takesNoRefundThatAnEscrowPaysWhileItReceivesStolenItems` and `takesNoUnrelatedPaymentOfTheSameEdit` failed before the fix.
