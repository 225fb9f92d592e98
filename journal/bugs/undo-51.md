# undo-51: An undo did not find a cart whose crossings had expired

Found by an independent, model-run tester. A thief robbed a cart, its owner pushed it on, and machine steps displaced the crossings from the audit trail. The undo skipped the theft as `CHANGED_SINCE`.

**Cause.** Only the trail said which chunk stores an entity, and crossings expire with the machine steps.

**Fix.** If retention has reached the range, `EntitySearch` reads the entity's last known chunk, the chunks along its last recorded motion, and those within 8 of that motion's end.
An entity that is in none of them is reported as `NOT_RECORDED`.

**Cost.** Up to 4,096 chunk reads for each of the last two stages, only for entities that are missing.

**Test.** `UndoCoverageTest.findsACartWhoseCrossingsAreDeleted`.
