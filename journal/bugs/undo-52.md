# undo-52: An undo rewrote an import whose audit record had expired

Found by an independent, model-run tester. Blocks of an earlier explosion appeared in the imported air, and an earlier deposit was repaid from the imported chest.

**Cause.** The undo knew imports only from the trail, where they expire with the machine steps. Removals and item changes were exempt from `NOT_RECORDED`.

**Fix.** From cluster version 3, an import's permanent receipt has its box and the chunk's version. `ImportedBoxes` reads the receipts of chunks whose trail has a gap, for the selected edits and for claims.
An older receipt has neither, so removals before a gap in its chunk are `NOT_RECORDED`. So are item changes, if that import removed a container.

**Cost.** A receipt grows by about 12 bytes. In a chunk with an older import, an undo reverts less once the chunk's machine steps have expired, even if the import preceded the edit.

**Test.** `UndoCoverageTest.keepsAnImportWhoseRecordIsDeleted`.
