# undo-58: A later holder's round trip leaves a shared container short

Found by `UndoDetourTest` in seed 33, one of 50. The undo left a cart with 28 of its 30 gold, and later holders kept 2 more than without the round trips. The total was exact.

**Cause.** A later holder had put stolen gold in the cart, withdrawn it again, and given it away. The undo followed the gold along that holder's first withdrawal, and stopped at the cart,
because the cart had enough gold of its own. With 20 stolen items, a chest lost 20.

**Wrong guess.** The seed also has a round trip by the thief, which was blamed first. Offsetting its two halves in the first pass changed nothing. A listing of each pass's claims showed the path into the cart.

**Fix.** Before `TransferWalker` follows a withdrawal into a block's or entity's container, it subtracts what that container's next withdrawals returned to the same sender. Both edits must be kept, and neither may be a purchase.
Nothing is journaled for the pair. Following the items through both halves instead would count a partial return twice, because the holder's present items are claimed first.

**Cost.** For each followed deposit in such a container, the command also reads the edits of the next withdrawals.

**Tests.** `UndoOppositeTransfersTest.takesNoFollowedItemsFromAContainerThatHasReturnedThem` and `UndoDetourTest.laterHoldersRoundTripLeavesTheCartWhole`.
