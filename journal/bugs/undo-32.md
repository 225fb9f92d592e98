# undo-32: An undo took a seller's proceeds although the stolen bid had been refunded

Found by the independent, model-run tester `y3`, with the auction example, while testing [undo-27](undo-27.md). A stolen bid of 20 was outbid
by 30 and refunded. The undo took 20 from the seller.

**Cause.** Withdrawals are net changes. The higher bid was a deposit of 10, so the next withdrawal, the settlement, seemed to carry the stolen items.

**Fix.** In a named record, or a chunk whose delta also writes data, the walker stops at the first edit that both removes and adds the followed item.

**Cost.** The refund is not followed, and is reported as `ITEMS_MISSING`. Claims are defined on net counts, so they cannot cancel a part of it.

**Test.** Both cases of `UndoItemsTest.takesNoLaterPaymentOfAnEscrowThatHasRefundedTheStolenItems` failed before the fix.
