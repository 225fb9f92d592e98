# hang-17: repeated lock elections kept a lease whose revocation was unanswered

**Found by** a model, as a lead from [hang-13](hang-13.md). Reproduced in the lock service's simulation.

**Symptom.** A worker renewed its session but never released a requested lease. With an election every 1.5 or 5.5 s, the waiter had no lease after 30 s.

**Cause.** Each leader counted `revocation_timeout` from zero.

**Fix.** A leader records the wait in the log (`RecordRevocationWait`), in the steps of `RecordSilence`, and a new leader continues from there. Snapshots omit the value, which only delays an expiry.

**Cost.** One small command per 375 ms for each session with a revocation that old.

**Test.** `FailoverTest.unansweredRevocationEndsSessionDespiteRepeatedElections` in `lock` failed before the fix.
