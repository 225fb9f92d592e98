# undo-66 (open): An interrupted undo asks for a new confirmation although nothing has moved

Found by an independent, model-run tester. After a preview and an `--apply` that was killed, the next `--apply` printed a new preview and exited with 1. The one after that continued. Nothing is lost.

**Cause.** `HolderDebits` subtracts only what the same command returns to a holder. If the first command returned items that the second takes again, the second's debit exceeds the preview's.

**Options.** None is built. To subtract every earlier command's returns would let a command take, without a preview, items that a holder got back long ago. The stored preview would have to record its journal position.

**Test.** `UndoConfirmationTest.needsNoNewConfirmationAfterAnInterruption`, marked as a known bug.
