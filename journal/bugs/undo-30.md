# undo-30: An undo removed the machine that other players' auctions needed

A lead of the independent, model-run tester `t2`. An administrator had removed the auction example's settlement machine, and a seller's opening
restarted it. After an undo of that seller, a later auction of another player stayed in escrow past its end.

**Cause.** The later opening only read the machine, and an undo detects only writes. The very first opening was safe, because it also creates
the index, which an undo removes only if it is empty.

**Fix.** A restart writes an entry of the index, and each later opening writes it again.

**Cost.** An opening that restarted the machine is `CHANGED_SINCE` once another player has opened an auction, and its own auction ends normally.

**Test.** `UndoAuctionTest.keepsMachineThatLaterAuctionNeeds`. Its case with a restart failed before the fix.
