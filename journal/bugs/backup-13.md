# backup-13: Pruning and `lost+found` made commands fail

Found by the independent, model-run tester `operations`.

**Symptom.** `verify` and `restore` failed on an intact series while `follow` pruned it. `backup create` refused a new
volume.

**Cause.** Readers took a file that vanished for damage. The writer counted `lost+found` as content.

**Fix.** Readers skip a full backup that was deleted meanwhile, and the writer ignores `lost+found`.

**Cost and limits.** A restore still fails if its own moment expires while it runs.

**Test.** `ContinuousBackupTest.skipsPointThatIsPrunedDuringVerification`, `BackupTest.acceptsNewVolumeAsOutput`.
