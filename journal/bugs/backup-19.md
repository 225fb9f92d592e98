# backup-19: A failed scheduled full backup was not retried

Found by the independent, model-run tester `timeline`.

**Symptom.** While the changes were unavailable, one failure of the scheduled full backup stopped `follow` from saving
anything, and that error was never printed.

**Cause.** The full backup's result was collected only after the changes were saved.

**Fix.** It is also collected when the changes are unavailable, so the next update starts another.

**Test.** `ContinuousBackupTest.retriesScheduledFullBackupWhileChangesAreUnavailable`.
