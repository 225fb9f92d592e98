# undo-59: Half of a kept round trip hid a theft

Found by an independent, model-run tester, in the fix of undo-46. A thief took 20 gold from a chest. After the selected range, the thief took 20 more and put them back.
The undo reported the theft as reverted, and returned nothing. Loading and unloading a cart outside the selected area did the same.

**Cause.** `ReturnedTransfers` offset the theft against every kept opposite transfer, and ignored the kept transfers in the theft's own direction.

**Fix.** Each kept transfer is matched once: first with the kept opposite ones since the last selected transfer, then with the selected ones, and then with older kept ones. Only the rest can offset a later selected transfer.

**Wrong guess.** A separate balance for each direction failed in 11 of 50 seeds of `UndoDetourTest`. A kept transfer that had offset a selected one also counted as the start of a round trip.

**Cost.** The command reads the kept transfers of both directions.

**Tests.** `UndoOppositeTransfersTest.keptRoundTripOffsetsNoTheft` and `roundTripOutsideTheAreaOffsetsNoTheftFromACart`.
