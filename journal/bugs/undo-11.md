# A restored machine had no owner

Found by the independent, model-run tester `duplication`. It took gold from a land claim, ignored its owner's ban, and escaped the next
undo.

**Cause.** A plug-in's machine belongs to the payer of its quota charge, and an undo did not restore the charge.

**Fix.** The charge is part of the machine's location, and is restored with it. A machine that the previous release restored stays
without an owner.

**Cost.** Restored machines count toward quotas.

**Test.** `UndoMachinesTest.restoredMachineRunsForItsOwner`.
