# hang-14: no edit was saved after a restart of all log replicas

**Found by** `LogRollbackIT` in one run of CI.

**Symptom.** After `cluster down --force` and a start of the three log replicas, an edit had no result for 3 minutes. A loop of that
sequence failed in 2 of 9 restarts. Both times one replica had no new process, and `cluster status` named it. The other two waited for it, as
the rejoin rule requires.

**Cause.** The launcher, not the log. `cluster down` returns once a node has released its directory's lock, which is shortly before its parent
sees the exit. `Cluster.startNodes` in the parent took a live child for a running node, and skipped it. `cluster up` and `cluster restart` start
each node once per process, so they were not affected.

**Fix.** A live child without the lock is starting or exiting. `startNodes` waits until it has the lock or has exited.

**Cost.** None for a node that runs or is stopped.

**Test.** `NodeProcessesTest.listsChildThatExitsAfterReleasingItsLockAsStopped` fails without the fix.
With it, the loop passed 50 restarts of 50. The simulator showed no stall in 900 restarts on 300 seeds.

The same test later failed once after its rollback. A simulation of its steps stalled on 2 of 120 seeds, because the log had stopped before all
partitions had its last position on a store; the runbook describes both outcomes. The test assumed otherwise, and now waits for the stores
before that stop. Its assertions are unchanged.
