# backup-24: Without a lock leader, stale activations selected the plug-ins

A limit that the fix of [backup-18](backup-18.md) recorded. Without a lock leader, `cluster export` and `backup create`
took the version that a worker had activated last, even in a discarded history.

**Cause.** A worker's activation log does not identify its history.

**Fix.** Both commands take the rollout from the commit log's witness of the lock service. They ask the workers only if the log
does not answer, or has had no session since a restore or an upgrade.

**Test.** `BackupSourcesIT.exportsNoPluginsOfDiscardedHistoryWithoutLockLeader`.
