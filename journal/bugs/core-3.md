# core-3: Edits ran and were saved without a lock majority

Found by the independent, model-run tester `known`. Edits that waited for a load ran up to 5.0 s after their worker was
cut off, and were saved.

**Cause.** A probe covered every edit that had arrived before it, however late that edit ran.

**Fix.** Each batch sends its own probe when it closes. The early probe, the direct batch and `partition_check:
lease_only` broke the same promise, and are removed.

**Cost.** An edit that has waited for a lease now also waits for a round trip to the lock replicas.

**Test.** `IsolatedWorkerTest` and `HandoverTest.editsThatRunAfterIsolationWaitForProbe`.
