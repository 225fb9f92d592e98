# backup-27: After a lock outage, a restore had the previous plug-ins

Found by an independent, model-run tester. The lock service had no leader at the first update of `backup follow` after a deployment.
A restore had the edits of the new version and the jars of the old one, also once the series had continued.

**Cause.** With unknown plug-ins, the series wrote the edits with the last known version, as the fix of
[backup-26](backup-26.md) intended. A restore takes a file's list of activations as complete.

**Fix.** That fallback is removed: a change file is written only once the version, its time and its jars are saved. Without a lock
leader, the version comes from the commit log's witness, as for a full backup, so the series now also advances during such an outage.

**Cost.** If no worker or lock replica answers after a deployment that the series lacks, the edits since the last file wait in the stores'
audit trails until one does.

**Test.** `ContinuousBackupTest.savesEditsOnlyWithTheirPlugins` and `DeploymentFaultsIT.reportsDeploymentWithoutLockLeader`, which failed
before the fix. The first replaces a test that required the fallback.
