# undo-43, undo-44, undo-45, undo-47: An undo moved items into a drop

Found by an independent, model-run tester. All four show with `examples/survival`.

| Id | Symptom |
|---|---|
| undo-43 | A restore reverted a player's pickup of their own loot, but not the death. 20 of their 40 diamonds lay on the ground. |
| undo-44 | A thief died and recovered the loot. The undo put half of the stolen items into the restored loot, so the chest got 20 of 40. A collection from an auction's mailbox did the same. |
| undo-45 | A restored drop kept its spawn tick, so its first step destroyed the items. |
| undo-47 | A griefer dropped and picked up their own items, and gave them away. The undo took the gift back for the griefer. |

**Cause.** A pickup was reverted like a theft from a container, first and for good. The drop is no holder that an undo may fill: no claim takes from it, and it expires.

**Fix.** `CarrierTransfers` treats a drop and its selected pickup as one transfer from the dropper to the collector, which vanishes if both are one player.
Where no player dropped the items, the entity returns with the age of its removal (`EntityAges`). A preview of the whole result finds the collections from a mailbox
that would strand an older edit's items, and the undo skips those (`PlanConstraints`). See [the design](../design/undo-whole-plan.md).

Related mistakes are fixed too. A death counted as a purchase because it writes the health, and no claim took from a drop. The refund of a player's own loaded cart was followed as if stolen, and another player's entity counted as the thief's once the thief had fed it.

**Cost.** A selection with pickups or withdrawals from entities scans the trail back to those entities' spawns or last deposits. A free entity that a player spawned loaded, with a public container,
counts as a drop until a player moves, fills or changes it: its items return to that player, and it stays removed.

**Tests.** `UndoDetourTest` and `UndoCarriersTest`.
