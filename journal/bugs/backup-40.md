# backup-40: `backup follow` read a full backup that it had just pruned

Found by an independent, model-run tester.

**Symptom.** With `--start-with-full --keep 0s` it exited with `NoSuchFileException`.

**Cause.** An update listed the full backups before it pruned them.

**Fix.** An update that has pruned a listed backup starts again. Removing it from the list could leave that empty, if a newer backup has just finished.

**Cost.** One more request to the log for each pruning.

**Test.** `AlteredSeriesTest.continuesFromFullBackupThatExpiresItsPredecessor`.
