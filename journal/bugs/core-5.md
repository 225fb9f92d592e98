# core-5: a rollback of the lock group went unnoticed

**Found by** an independent, model-run tester, `known`.

**Symptom.** After two lock disks were rolled back, a deployed land-claims plug-in was gone and a stranger's edit was saved. In other runs,
all edits stopped while every lock replica and worker reported `serving`.

**Cause.** Nothing outside the group remembered its history. It reused tokens below the log's fences and session ids that workers ignored,
and forgot the rollout. Clients also ignored its leader if the term had decreased.

**Fix.** Each lock leader starts a random incarnation, and sends workers a `LockWitness`. They keep it and store it in the log. A conflict
makes the log refuse new sessions, and makes the worker return the earlier witness. `RestoreWitness` compares that with the replicated
history, so a merely outdated witness ends no session. If the state was lost, it ends all sessions, raises the counters and restores the rollout.
Everything else in the lock state is temporary, so the group repairs itself instead of stopping. A client follows a lower term if its
connection is newer than its knowledge of the higher one; the lock leader now confirms its leadership before it announces a term.

**Failed attempt.** With witnesses only in renewals, a rollback directly after a deployment still lost the rollout. The leader now also
sends one when a rollout starts.

**Cost.** Up to one small log command per worker and renewal, and one round trip between lock replicas per failover. Neither was measured.

**Tests.** `LockRollbackTest.keepsDeployedPlugins`, `LockRollbackTest.resumesEditsOfRunningWorkerAfterLossOfGrants`,
`LockStateTest.restoresLostWitnessOnceAcrossSnapshot`. The tester's three cases failed before the fix, and pass after it.
