# An undo destroyed moved blocks

Found by the independent, model-run tester `duplication`. A restore of collapsed sand left 58 of 128 blocks. A pushed block vanished
when its origin was occupied.

**Cause.** A move was reverted at its destination alone. Sand also fell again between the steps, which occupied the origins.

**Fix.** A move is reverted whole or not at all, which replaces the matching of block types. [Block rules pause](undo-13.md)
meanwhile. `PluginUndoTest` no longer expects `BLOCK_MOVED`, and checks the same blocks.

**Test.** `UndoLocationsTest.removesNoMovedBlockWhoseOriginIsOccupied` and `UndoMachinesTest.restoresCollapsedSandAsPreviewed`.
