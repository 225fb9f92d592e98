# backup-8: A reported time of an idle world could not be restored

Found by the independent, model-run tester `backup`.

**Symptom.** `restore --time` refused a time that `follow` had reported as backed up.

**Cause.** An update without new positions wrote no file, so its time was lost.

**Fix.** Such an update writes a change file with an empty range.

**Cost and limits.** One small file per interval in an idle world.

**Test.** `ContinuousBackupTest.restoresReportedTimeOfIdleWorld`.
