# backup-10: A gap with one store down stopped all later changes

Found by the independent, model-run tester `operations`.

**Symptom.** After a bulk load, and with one store down, `follow --start-with-full` took full backups but saved no
change file.

**Cause.** It moved on to the new full backup only once every copy had confirmed the gap.

**Fix.** It moves on after any failure to read the changes before the last full backup. Another thread keeps trying to
fill the gap. A scheduled full backup starts before the changes are read, so their failure cannot prevent it.

**Cost and limits.** None.

**Test.** `ContinuousBackupTest.followsNewFullBackupWhileStoreIsDownAndFillsGapLater`.
