# undo-39: a buyer who collected from a mailbox lost the items and the price

The fix of [undo-36](undo-36.md) tested only the last transfer of a path for a payment, and only if its recipient was claimable. The auction example
delivers to a mailbox record if the winner's inventory is full, and a collection that leaves something in the mailbox writes no data. Neither transfer
counted as a purchase. On separate processes, a winner paid 20 gold for 10 stolen diamonds, and had neither after a default undo. With room in the
inventory, the winner kept them. A shop that delivers to a chest and writes data had the same fault.

A claim is now refused if any transfer since the items left a selected player's inventory is a purchase. Stopping at the mailbox itself
would protect the buyer too, but the report would name a record, which is usually deleted by then, instead of the player.

Test: `UndoItemsTest.takesFromABuyerWhoCollectsFromAMailboxOnlyOnRequest`.
