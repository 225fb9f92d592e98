# undo-62 (open): A transfer that returned by another route is repaid again

Found by an independent, model-run tester, in two forms. The total of items stays exact in both.

- A player deposits 64 gold in a shared chest, and after the selected range moves them straight to their own chest. The undo gives the player the shared chest's other 64.
- A player lends 20 gold by a drop in an area, and is repaid by a drop outside it. A restore of the area takes 20 more from the borrower.

**Cause.** `ReturnedTransfers` offsets only a kept edit between the same two containers.

**Options.** Neither is built. An offset is a claim on the sender that moves no item, and the journal cancels its hop on both sides. A claim on the player's own chest would move items, and needs following if those have left again.
For the drops, the claim needs a path of two kept edits, and `CarrierTransfers` reads only the drops of selected edits. Both also need a `ReturnGuard` for the longer route.

**Test.** `UndoOppositeTransfersTest.repaysNoDepositThatItsAuthorMovedToAnotherChest`, marked as a known bug.
