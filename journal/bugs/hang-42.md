# hang-42: entity steps filled a worker's heap while the log was down

**Found by** an independent, model-run tester.

**Symptom.** During an outage of the log, a worker with 300 entities that each read 169 chunks ran out of heap in under a minute.

**Cause.** Visits of entities and block updates do not wait for earlier commits. The pipeline's limit counted about 120 bytes for a step that kept over 2 KB.

**Fix.** No visit starts while a commit is older than 0.5 s, and a batch counts its edits' resource sets.

**Cost.** Entities and block updates pause in such an outage. Their changes could not be seen meanwhile anyway.

**Test.** `StepLimitTest.stepsWaitWhileTheLogIsDown` fails without the fix.
