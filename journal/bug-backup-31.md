# backup-31: A change file with an empty entry failed without naming the file

Found by `ContinuousBackupTest.damagedChangeFileNeverGivesWrongWorld`, which failed in one run. The bytes that it alters vary, because threads write the entries.

**Cause.** If damage makes a ZIP entry read as empty, Zstandard finds no frame and reports no error. The restore then failed in the decoder, so it gave no wrong world.

**Fix.** An empty entry is reported as a damaged change file.

**Test.** `ContinuousBackupTest.namesChangeFileWhoseEntryIsEmpty` failed before the fix.
