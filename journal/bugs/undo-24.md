# undo-24: An undo removed block data that a kept edit had written too

Found by the independent, model-run tester `reversal`. A griefer and then the owner set a block's entry to one value. The undo of the griefer removed it.

**Cause.** `BlockDataAccess` dropped writes of an equal value. [undo-9](undo-9.md) had fixed that only for custom data.

**Fix.** A player's edit records such a write, which viewers do not receive. Machine steps and block updates still drop it: the furnace example
clears an absent entry in an update, which would keep every furnace's placement from being reverted.

**Cost.** One more mutation per equal write.

**Test.** `UndoMachinesTest.keepsBlockDataAfterEqualWrite`, which failed before the fix for a private and a public key.
