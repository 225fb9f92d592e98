# backup-14: `backup create` resumed at a marker of any age

Found by the independent, model-run tester `runbook`.

**Symptom.** Repeated over ten minutes after a failure, the command exited with 0 at the old position.

**Cause.** It resumed whenever a store had the marker. A returning store replays old markers, and each failed attempt
renewed them.

**Fix.** It resumes only within ten minutes of the last write of a partition, or of the backup's start.

**Cost and limits.** None.

**Test.** `BackupSourcesIT.startsAgainAfterTenMinutesAlthoughStoresKeepMarker`.
