# backup-6: An interrupted off-site copy blocked every restore

Found by the independent, model-run tester `backup`.

**Symptom.** A copy that had received only `SHA256SUMS` of a new full backup could not be restored to any time.

**Cause.** That file alone marked a full backup as complete, and listing the series opened all of them.

**Fix.** Restores skip a full backup that lacks a listed file or a readable manifest, and replay from an earlier one.
`verify` checks the rest, and then fails with the missing file.

**Cost and limits.** None.

**Test.** `ContinuousBackupTest.restoresAcrossPartlyCopiedFullBackup`.
