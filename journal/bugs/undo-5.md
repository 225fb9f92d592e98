# An undo benefited the selected player

Found by the independent, model-run tester `undo`. A later holder's gold ended with the thief when the robbed chest was gone. A buyer
got the price back, and the seller no goods.

**Cause.** Claimed items went back one edit at a time, so they could stop at the thief. A partial reversal returned whichever side of
an exchange was present.

**Fix.** A claim moves items directly to the container that is owed them. While another party is unpaid, it keeps what it received, and
the author is not refunded. A deposit that its sender took back cancels against that withdrawal.

The first attempt cancelled one selected player's deposit against another's withdrawal. Seed 4 of `UndoPropertyTest` showed the
misplaced item.

**Cost.** Reports have the new reason `NOT_REPAID`.

**Test.** `UndoItemsTest.takesNothingFromAHolderIfTheRobbedChestIsGone`, `refundsNoPriceUnlessAllGoodsReturn` and
`refundsNoDepositThatTheThiefHasTakenBack`.
