# backup-25: After a rollback of the lock disks, backups had earlier plug-ins

Found by the independent, model-run tester `operator`. The lock disks went back to before a deployment, and the workers started
last. `backup create` saved the earlier jars, and so did a restore of the end of a continuous backup.

**Cause.** Backups trusted the lock leader, which restores a lost rollout only once a worker runs. The series then recorded
the later activation again, but a restore dropped that entry as a duplicate.

**Fix.** Backups and exports read the commit log's witness first, and take its rollout if the lock service is behind it. A
restore no longer removes repeated activations.

**Cost.** One more request to the commit log for each change file.

**Test.** `DeploymentFaultsIT.backsUpLatestVersionWhileLockDisksAreRolledBack`. Repeated activations have no test, because the
series no longer records the earlier version between them.
