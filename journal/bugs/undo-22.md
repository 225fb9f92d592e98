# An undo left a machine with the reverted player

Found by the independent, model-run tester `runbook`. A player changed the period of another's machine. After the undo its steps were
still that player's, and a repeated undo removed their output.

**Cause.** The new period had moved the quota charge, which names the owner, and the undo kept it.

**Fix.** The charge is [restored with the machine](undo-11.md).

**Test.** `UndoMachinesTest.restoredMachineRunsForItsOwner`.
