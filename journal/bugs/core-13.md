# core-13: an older duplicate fenced the newer worker, and nodes served on foreign directories

**Found by** an independent, model-run tester, `membership`.

**Symptom.** A worker that had been judged slow was paused, and a second process started with its id. After resuming, the first took the
session back. Separately, a worker served on a lock replica's directory, and a gateway on a store's.

**Cause.** `LockClient.replaceSession` posed as a new process, which may end any session of its node. It checked `isSuperseded`, but the
process did not know yet. `DataDirectoryCheck` had no rule for workers and gateways.

**Fix.** A replacement names the process's former ids, and the leader closes only their sessions. Workers and gateways refuse the files of
replicas and stores. Gateways, stores and log replicas refuse a worker's plug-in files.

**Tests.** `LeaseTest.olderProcessThatReplacesItsSessionDoesNotFenceNewer`, `DataDirectoryCheckTest`.
