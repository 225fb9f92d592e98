# backup-3: A backup held other plug-ins than the deployed ones

Found by the independent, model-run tester `backup`.

**Symptom.** With the workers stopped or without a session, `backup create` exited with 0 and saved `plugins/`. A
restore to a time always got the jars of the preceding full backup.

**Cause.** The backup asked workers what they run, and never asked the lock service what was deployed.

**Fix.** A full backup reads the rollout before and after its marker, and saves that version by digest or fails. Workers
record when they first run each rollout. `follow` saves those times and the jars, also for deployments while it was
stopped, and a restore selects by them.

**Cost and limits.** A full backup needs a lock leader. If no worker that ran a rollout answers, the version counts from
the start of the change file that first names it.

**Test.** `BackupSourcesIT.savesDeployedPluginsOrFails`, `ContinuousBackupTest.restoresPluginsOfEachMoment`.
