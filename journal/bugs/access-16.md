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

**Two faults of the first fix,** found by another model-run tester:

- Machines that were set again before each step wrote 1,276 KiB/s instead of 200, because a new machine's owner was unknown at its admission. The run now asks for that owner's budget before the rule starts.
- Beyond a budget, 37 of 50 machines with a period of 20 ticks never ran, because any tick without a due step ended the round. A round now stays open while a refused source waits, for up to 30 s after its last request.

`StepLimitTest.machinesThatAreSetAgainMeetTheirOwnersBudget` and `stepsWithAPeriodTakeTurns` show them.
