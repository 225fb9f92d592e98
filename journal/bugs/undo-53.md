# undo-53: A new offer by the trade partner protected stolen items

Found by an independent, model-run tester. A thief traded 30 stolen gold for one dirt, and the partner made another offer. The undo returned nothing.

**Cause.** The trade removed the offer's key, and the new offer overwrote it, so the trade was `CHANGED_SINCE`. Following the items through it had fixed this as undo-6, until undo-36 stopped at purchases.

**Fix.** An offer is worth nothing, so one that cannot be restored is omitted from the trade's reversal (`TradeOffers`). There is no cost.

**Test.** `UndoOppositeTransfersTest.revertsATradeWhosePartnerHasMadeAnotherOffer`.
