# backup-31: Some damage to a change file's ZIP directory went undetected

Found by `ContinuousBackupTest.damagedChangeFileNeverGivesWrongWorld`, which failed in one run with a decoding error that named no file.
The layout varies, because threads write the entries. That run's file was not kept, so which of these causes it met is unknown.

**Causes.** `ZipFile` verifies no checksum, and a Zstandard frame's own does not show whose frame it is. A damaged offset could select another entry.
Zstandard also accepts an empty entry.

**Fix.** Each entry must match the CRC-32 in the directory, and must not be empty. The format is unchanged.

**Failed attempt.** The first fix rejected only empty entries. Altering each byte of 12 files never produced one.

**Tests.** `namesChangeFileWhoseDirectoryPointsAtAnotherEntry` and `namesChangeFileWhoseEntryIsEmpty` failed before their fixes.
