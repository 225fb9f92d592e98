# Machines kept running during and after an undo

Found by the independent, model-run testers `duplication` and `undo`. A conveyor older than `--since` stole again after a clean report.
A machine that was placed with its container was never removed. `UndoFaultTest` failed seeds 19, 32 and 64.

**Cause.** Machines were stopped only by reverting a selected installation that moved no item.

**Fix.** The command [pauses](undo-13.md) the affected resources first. Reverting a step of a selected player's machine also stops
that machine until a rule sets it again.

Pausing did not fix seeds 32 and 64. There an inventory had grown by a slot, and could not shrink because a stack had moved into that
slot. Such stacks now move to free slots.

**Cost.** Each step of a player's machine has one more mutation, which names the machine. Older steps lack it, so reverting them stops
nothing.

**Test.** `UndoMachinesTest.stopsAnOlderMachineUntilItIsSetAgain`, `removesAMachineThatWasPlacedWithItsContainer` and
`UndoItemsTest.shrinksAnInventoryWhoseItemsFitAfterMovingThem`.
