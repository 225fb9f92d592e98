# backup-16: A lost host could not be exported while the cluster waited for it

Found by the independent, model-run tester `runbook`.

**Symptom.** After a deployment, and without a lock leader, `cluster export` failed with `workers run different
plug-ins`.

**Cause.** A restarted worker without a session reports the jars of `plugins/`.

**Fix.** The export takes the latest version whose activation any worker has recorded, which needs no lock leader.

**Cost and limits.** None.

**Test.** `BackupSourcesIT.exportsDeployedPluginsWhileRestartedWorkerHasNoSession`.
