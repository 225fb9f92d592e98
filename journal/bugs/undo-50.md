# undo-50: A preview skipped an edit that `--apply` reverted

Found by an independent, model-run tester. A thief built a cart and loaded stolen gold into it. The preview reported `CHANGED_SINCE`. The application removed the cart, stopped for a confirmation, and printed "Not applied".

**Cause.** `EntityLocator` learned of removals only from the audit trail, which has no steps of a preview. The command printed one message for a refusal and for a stop.

**Fix.** The locator records the entities that reversals remove. A command that stops says "Applied in part". There is no cost.

**Test.** `UndoCarriersTest.previewEqualsAnUndoThatRemovesTheCartOfAPartlyRevertedTheft`. `UndoDetourTest` compares every preview with its application.
