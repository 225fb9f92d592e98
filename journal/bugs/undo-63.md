# undo-63 (open): Followed items are taken from a container that returned them after another withdrawal

Found by reading the fix of undo-58. A later holder stores stolen items in a shared chest, another player withdraws the same item, and the holder then takes theirs out and gives them away.
The undo takes the chest's own items. The total stays exact. By the code, a player who returns a gift and has more of that item pays in the same way.

**Cause.** `TransferWalker` omits a round trip only if the container's next withdrawals are its second half.

**Options.** After another withdrawal, the container may have needed the deposit, and other followed items may leave by the second half. Omitting the pair would then leave their victim short.
A trace that omits it, and is repeated without that if the container ends short, should be exact. It is not built, and needs a bound on the withdrawals that it reads.

**Test.** `UndoOppositeTransfersTest.takesNoFollowedItemsThatReturnedAfterAnotherPlayersWithdrawal`, marked as a known bug.
