# operator-11: `cluster force-rejoin` reported success for another host's replica

**Found by** an independent, model-run tester, `runbook`.

**Symptom.** In the administrator's directory, the command exited with 0 for a running replica of an exported host, and had no effect on it.

**Cause.** It did not check that the node runs from the given directory, and created a data directory for it there.

**Fix.** It shares the check of `cluster down`, as does `cluster accept-rollback`.

**Test.** `ClusterCommandTest.explainsWhyNoNodeIsSelected`.
