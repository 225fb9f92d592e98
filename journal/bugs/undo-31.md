# undo-31: A preview reported false conflicts while a machine ran

Found by the independent, model-run tester `t2`. While a thief's conveyor filled the thief's chest, the preview skipped the chest's placement as
`CONTAINER_NOT_EMPTY`. `--apply` reverted it.

**Cause.** A preview pauses nothing. It selected edits up to its start, but read the resources later, with the items of steps that it had not selected.

**Fix.** It sets each copy back to the start with the old values from the audit trail, and follows items only up to that position. It thus
reports what an undo would have done at that moment.

**Cost.** One more scan of the trail since the start for each read of resources. Those of the selected edits are read at once.

**Test.** `UndoMachinesTest.previewsRunningMachineWithoutConflicts`, which failed before the fix.
