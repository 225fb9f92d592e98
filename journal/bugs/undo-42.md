# An undo took the price of a sold entity from its seller

Found by an independent, model-run tester before entities were released. A thief put 10 stolen diamonds in a shop's chest, and another player
sold an entity there: one edit removed it and paid the diamonds. The undo of the thief took them from the seller, and the entity stayed removed.
The same sale of a block with data counted as a purchase.

**Cause.** To follow items through dropped stacks, no removal of an entity counted as a payment, and no spawn of one with any items.

**Fix.** A removal is exempt only if the followed items leave an entity that the edit removes, and a spawn only if they enter one that it spawns.
Exempting every entity that has items would still debit the seller of a loaded pack animal. Exempting only the sender itself would stop at a pickup of several stacks.

**Cost.** An edit that moves stolen items and also removes an unrelated entity, such as a projectile, now needs `--take-from-buyers`.

**Test.** `EntityUndoTest.takesNoStolenItemsFromAPlayerWhoHasSoldAnEntityForThem` and `takesNoStolenItemsFromAPlayerWhoWasPaidForANewEntityWithCargo`.
