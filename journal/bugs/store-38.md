# store-38: steps that wrote records evicted players' audit records

**Found by** an independent, model-run tester.

**Symptom.** Six machines that stored 4 KiB per tick in named records removed all players' edits from an audit trail of 16 MiB in 40 s.

**Cause.** Only a step's deltas of chunks were kept in the machine chain. The others used the players' share.

**Fix.** Beyond an eighth of the players' bytes, the worker marks such deltas for the machine chain ([audit trail](../design/audit-trail.md#steps-that-change-records)).

**Cost.** The mark needs cluster version 3, because copies compare their chains. Until then only the step budgets apply. A search of one record reads both chains. The first fix caused [store-43](store-43.md).

**Test.** `StepLimitTest.stepsEvictNoPlayersEdit` fails without the fix, for players' records and named records.
