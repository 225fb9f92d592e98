# backup-12: `backup follow` exited at every start

Found by the independent, model-run tester `operations`.

**Symptom.** It did so on a full volume with expired files, with a truncated newest change file, and with
`--start-with-full` after a gap had interrupted a full backup.

**Cause.** It pruned only after a save, had to open the newest file, and resumed the full backup from before the gap.

**Fix.** It prunes first. It continues from the last readable file, and restores accept the overlap. `--start-with-full`
always takes a new snapshot.

**Cost and limits.** An interrupted `--start-with-full` starts over if the option is repeated.

**Test.** `ContinuousBackupTest.prunesEvenIfNoFileCanBeSaved`, `savesRangeOfTruncatedLastFileAgain` and
`startsWithNewFullBackupInsteadOfOneFromBeforeGap`.
