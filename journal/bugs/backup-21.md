# backup-21: A damaged later change file blocked a restore to a time

Found by the independent, model-run tester `timeline`.

**Symptom.** `restore --time` failed on a damaged page in a file after that time. A regression of backup-11.

**Cause.** The search for the first later record tolerated a damaged header, but no damaged page.

**Fix.** Both count as an unreadable file: the restore succeeds if the earlier files reach the time, and otherwise names
the last restorable position. It still fails if the earlier files' end time is after the damaged file's, which shows a
wrong clock.

**Test.** `ContinuousBackupTest.restoresTimeBeforeFileWithDamagedPages` and `refusesTimeInDamagedFileAfterClockWasAhead`.
