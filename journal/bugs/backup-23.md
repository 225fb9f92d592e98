# backup-23: A continuous backup reported lost edits after a lossless recovery

**Found by:** the model-run tester `timeline`; the empty files also by `operator`.

**Symptom:** The stores had every edit, but the recovered log did not contain the backup's last position. `backup follow` exits
on that with "the commit log was rolled back, and lacks edits that the backup has".

**Cause:** The recovery marked all positions after the old log's end as lost. A backup that did continue would also have written
4,096 files for the 2^32 positions that a recovery skips.

**Fix:** Stores keep the starts of the last 192 incarnations, and the recovery restores them for the positions that every
partition has. A change file takes the skipped positions as a whole.

**Tests:** `LogRollbackTest.acceptedRollbackContainsOnlyWitnessesWhoseEditsStoresHave`, which failed before the fix, and
`ContinuousBackupTest.savesPositionsThatAcceptedRollbackSkipsInOneFile`.
