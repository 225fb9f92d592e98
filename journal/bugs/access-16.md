# access-16: block updates cost nobody anything

**Found by** an independent, model-run tester.

**Symptom.** Twelve edits of a spring above a grid caused up to 2 million updates and 131 MB in 50 s. They pushed the same player's conveyor steps out of a small audit trail, so a theft could not be undone.

**Cause.** Only players' edits had a cost. The steps of entities and the bytes of machines were free too.

**Fix.** Every step pays for its bytes, from its owner's budget or else its area's ([step limits](../design/step-limits.md)).
Spawn, login and logout rules were free as well. They now have a budget for each player, and a login beyond it waits.

**Result.** The same twelve edits wrote 9 MB, with 161,000 updates.

**Cost.** An area runs about 2,000 block updates a second, after a burst of 40,000.

**Limit.** An update has no author, so water in several areas uses several budgets. The audit trail is finite, so load within the budgets still shortens the retention of steps.

**Test.** `StepLimitTest.stepsShareTheirBudget` fails without the fix, for each kind of step, and so does `SessionRuleCostTest`.
