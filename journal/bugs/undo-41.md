# undo-41: a restore took a buyer's goods without a refund

**Symptom.** A player buys 10 gold for 20 coins from a shop chest, and the seller spends the coins. After `world restore --area` of the shop,
or `undo --rule` of the purchase rule, the buyer has neither gold nor coins. Both were seen on separate processes.

**Cause.** A shop purchase only moves items, so the last pass reverts it as far as possible. That pass lets an edit's author give without
receiving, which is meant for a thief. In a restore or a rule's undo, the author of a purchase is its buyer. The fixes of undo-36 and undo-39 protected
only the buyers whom the item tracer reaches. A built-in trade was safe by accident: it removes an offer, so it is indivisible.

**Fix.** `ItemTracer` forbids the partial reversal of an edit in which an unselected author paid one item and another item moved. The edit is skipped and reported,
and a later command attempts it again.

| Option | Result |
|---|---|
| No partial reversal at all without `--player` | Not built. A restore could no longer return the remainder of a theft or an explosion. |
| Recognize only payments from the author's inventory | Passed the tests, but misses a rule that pays from the buyer's chest. |
| Net counts over all containers of the author | Chosen. A conveyor between one owner's chests nets to 0, so it stays divisible. |

**Cost.** A restore skips a theft that left a token payment, if that payment is gone. `undo --player` still reverts it.

**Test.** `UndoItemsTest.restoreRevertsAPurchaseOnlyWithItsWholePrice` failed without the fix when 2 or 5 of 5 paid items were spent.
