# An undo let a player exceed the container quota

Found by the independent, model-run tester `duplication`. A player owned 26 chests under a quota of 20.

**Cause.** A restored container was free, but its removal was refunded.

**Fix.** A restored container counts toward its owner's total. No quota refuses the restoration.

**Cost.** Restored containers are no longer free.

**Test.** `UndoMachinesTest.restoredContainerCountsTowardItsOwnersQuota`.
