# undo-58 (open): A thief's own round trip can leave a shared container short

Found by `UndoDetourTest` in seed 33, one of 50. A thief deposited gold in a cart, withdrew it again, and gave gold away. The undo left the cart with 28 of its 30, and the later holders kept 2 more than without the round trip. The total was exact.

**Cause.** Not established. Presumably the deposit is repaid with the cart's other items before the withdrawal is reverted, and the withdrawal then follows nothing, because the deposit was its credit.

**Attempts.** Giving the newest edits first what older reversals return fixed two similar seeds. Offsetting the two halves in the first pass too did not change this one.
The next thing to try is to offset every selected round trip as `ReturnedTransfers` offsets kept ones.

**Test.** `UndoDetourTest.selectedRoundTripLeavesTheCartWhole`, marked as a known bug.
