# operator-13: `cluster up` did not finish after `cluster accept-rollback`

**Found by:** the model-run tester `timeline`, as one unexplained run.

**Symptom:** The cluster was shut down just after some edits, and the log's disks were rolled back. After the runbook's steps,
`cluster up` waited without a message.

**Cause:** A store did not flush when it was shut down, so its partitions ended at different positions. The log rightly refused to
continue from those, but only `cluster status` said so. The edits of up to one flush interval were on no disk.

**Fix:** A store that is shut down flushes all partitions and its witness file first. `cluster up` prints why the log waits.

**Cost:** Stopping a store takes one flush longer, which is abandoned after 3 s.

**Test:** `LogRollbackTest.acceptedRollbackKeepsEveryEditOfStoresThatWereShutDown`, which failed before the fix.
