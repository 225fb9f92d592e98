# backup-20: No backup was possible after the loss of most lock disks

Found by the independent, model-run tester `timeline`.

**Symptom.** `backup create` failed although the log and the stores were intact. A regression of backup-3.

**Cause.** It read the deployed version only from the lock service.

**Fix.** Without a lock leader it uses the workers' latest activation, and fails only if no worker answers either.

**Cost and limits.** It waits 30 s for a leader both before and after the marker. If only workers that missed the last
deployment answer, the backup has their earlier plug-ins.

**Test.** `MarkerSnapshotTest` covers the selection; no test in the project loses real lock disks before a backup.
