# core-4: `SAVED` for an edit that was never applied

**Found by** an independent, model-run tester, `known`.

**Symptom.** Two of three lock disks went back to before a worker's restart. A counter's saved values were 1 to 7 and then 7 again.
With more batches in the lost session, the worker exited instead.

**Cause.** The lock service issued the lost session's id again. The log still had that session's stream, took the new batch 1 for a
resend, and repeated the old answer.

**Fix.** A worker claims each session at the log with a random id of its process (`ClaimSession`), and exchanges nothing else under that
session until the claim is accepted. The log refuses a session that it has seen before, and the worker opens another. The fix of core-5 also
raises the session counter.

**Cost.** One log commit per new session, and one per worker and epoch. The log's snapshot format is now 3.

**Test.** `LockRollbackTest.appliesEachSavedEditWhenSessionIdIsIssuedAgain`. Without the fix, one case ends with the worker's exit and the
other with an edit that gets no result. The tester's case now saves 1 to 8.

That test later passed without the claim (core-24), because core-5's fix keeps the lock service from issuing the id again in its cases.
`SessionClaimTest` gives two clients one session id directly. Without the claim, the second is told that a batch was accepted which the log does not have.
