# undo-23: An undo restored a stopped machine as running

Found by the independent, model-run tester `reversal`. A thief broke a conveyor that an undo had stopped. The next undo restored it, and it stole again.

**Cause.** Removing a machine clears its stop, and no undo restored a reserved key.

**Fix.** A stop is restored with its machine. It is never compared, and is no later write, because undo steps set it themselves.

**Test.** `UndoMachinesTest.keepsStopOfRestoredMachine`. Its case with a removed machine failed before the fix.
