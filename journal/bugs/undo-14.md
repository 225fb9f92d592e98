# An undo ignored an item's stack limit

Found by the independent, model-run tester `undo`. The preview reverted a theft of steel, and the command skipped it as `TOO_LARGE`.

**Cause.** Slots were refilled up to the container's limit, and the preview had no item definitions.

**Fix.** Both use the item's limit. The preview reads the definitions from a worker.

**Cost.** A preview needs a live worker.

**Test.** `UndoItemsTest.previewAndCommandRespectTheStackLimitOfAnItem`.
