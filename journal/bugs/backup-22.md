# backup-22: An interrupted backup could not restart in the root of a volume

Found by the independent, model-run tester `timeline`.

**Symptom.** For every user but root, each repetition failed with `AccessDeniedException` on `lost+found`.

**Cause.** After deleting the old partitions, the command synced the output directory recursively.

**Fix.** It syncs only the directory itself.

**Test.** `BackupTest.restartsInterruptedBackupWithoutReadingLostAndFound`.
