# backup-15: An interrupted `backup load` never completed

Found by the independent, model-run tester `runbook`.

**Symptom.** Once the series had a newer full backup before the position, each repetition failed with `census differs
from the manifest`.

**Cause.** The load added the subtotals of the older full backup to those of the newer.

**Fix.** A store's progress names its full backup, and is discarded with the rows if that changes.

**Cost and limits.** Such a load starts over.

**Test.** `ContinuousBackupTest.completesInterruptedLoadFromNewerFullBackup`.
