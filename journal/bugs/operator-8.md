# operator-8: the runbook's procedure for a log rollback deleted the world

**Found by** an independent, model-run tester, `operations`.

**Symptom.** The log's disks lost one edit. The runbook said to empty the stores that were ahead, which was all three, and the 1,005 earlier
edits were lost too.

**Cause.** Nothing could move the log forward to the stores.

**Fix.** `cluster accept-rollback` leaves a request on each log replica. The next leader waits for flushed reports of all stores, and
commits `AcceptRollback`. That skips past the lost positions, makes lagging copies catch up from each partition's most advanced one, evicts
all fences and ends all sessions. No store is emptied.

**Limit.** If the stores also stopped under load, their partitions end at different positions, and edits between those are incomplete.
Rewinding to a common position is impossible, because outcomes and logins have no old values in the audit trail. The log then refuses to
continue, and the operator chooses between a backup and `--accept-partial-edits`.

**Tests.** `LogRollbackIT`, `LogRollbackTest.acceptedRollbackKeepsEveryEditThatStoresHave` and
`acceptedRollbackNeedsConsentIfPartitionsEndAtDifferentPositions`. The procedure also ran on real processes with 40 counters, and one store
down during the lost edits:

| Stores at the rollback | Saved value | Next values |
|---|---|---|
| Running | 18 | All 19 |
| Killed after 12 idle seconds | 19 | All 20 |
| Killed under load | 17 | Refused; 6 to 18 with `--accept-partial-edits` |
