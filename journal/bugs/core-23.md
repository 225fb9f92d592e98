# core-23: the checker missed resends and machine steps without a lock majority

**Found by** a model that reviewed the fix of [core-3](core-3.md).

**Symptom.** With a worker that accepts an earlier probe, a resent edit and a machine step were saved during a cut, and `no_isolated_saves` held.

**Cause.** The checker derived the time of an execution from the client's first sending and the wait in its reply. A resend arrives later, and a step has no client.

**Fix.** The audit time of a batch is now its close, which follows its edits and precedes its probe. `BatchChecker` bounds its commit by the
first reply to any edit at the same or a later log position. A worker that was cut off for that whole interval fails the run.

**Rejected.** The former audit time, the submission, is no lower bound: a paused worker may submit a confirmed batch after a cut has begun.

**Cost.** Audit times are earlier by one round trip to the lock replicas, or by the length of a lock outage.

**Limits.** A batch is missed if no client gets any reply before the cut ends, or if its worker's wall clock had a fault and it has no answered edit.

**Tests.** `BrokenRuleTest.detectsProbeBeforeResend` and `detectsProbeBeforeMachineStep` failed before the change. `LeaseCheckTest.detectsIsolatedBatchWithoutReply` covers the bounds.
