# A backup of a restored cluster could lose the world time

A lead of an independent, model-run tester, from the code.

**Symptom.** A backup that was taken before any worker had joined a restored cluster recorded the world time 0, so its restore would jump to the Unix time.

**Cause.** Only workers report the world time to the commit log.

**Fix.** A restore without a recorded time takes `lock.initial_world_time_millis` from the backup's cluster file, which also repairs existing backups.

**Cost.** None.

**Test.** `RestoredErasuresTest.keepsWorldTimeOfRestoredClusterThatNoWorkerHasJoined`.
