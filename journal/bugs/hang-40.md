# hang-40: small steps in large chunks stopped all logins

**Found by** an independent, model-run tester.

**Symptom.** Entities stepped in 169 chunks of 2 MB, which exceeded the stores' caches. The stores' lag grew without end, and after one restart no login succeeded.

**Cause.** A store loads a whole chunk for a delta of 50 bytes. The only back pressure was the log's retention, which counts bytes.

**Fix.** Workers measure each partition's lag in time, and run only the steps that its stores can apply ([step limits](../design/step-limits.md)).
A batch also ends once its changed resources reach 16 MiB, because a store holds all of them in memory at once. By reading, that caused one store's
`OutOfMemoryError`, which was not reproduced.

**Result.** On a host with a load average near 100, all five logins of the case succeeded in each of three runs. They took 0.6 to 6.6 s with a smallest window of
eight deltas (two runs), and 0.6 to 3.5 s with two (one run). That misses the aim of a second; an idle host was not measured.

**Cost.** Four small reads a second per worker. A partition that lags, or has no readable majority, holds back everybody's steps.

**Test.** `StepLimitTest.stepsYieldToSlowStores` and `smallStepsInLargeChunksFormSeveralBatches` fail without the fix.
