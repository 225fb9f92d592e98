# backup-1: A continuous backup saved nothing after a rollback

Found by the independent, model-run tester `backup`.

**Symptom.** After all data directories were put back from a snapshot, `backup follow` kept printing `Backed up`.
`verify` and `restore` exited with 0, and the edits saved after the rollback were missing.

**Cause.** The series compared only positions, and treated a log behind its last file as idle. The log then assigned the
same positions to other edits.

**Fix.** The log reports the first position of each incarnation. Manifests and change files (both format version 2)
record the incarnation of their end, which `follow` checks before each update and again before it names a file. A
mismatch ends the command. `--start-with-full` then starts a new timeline in a subdirectory, and leaves the old one
restorable, since it may be the only copy of the lost edits.

**Cost and limits.** Two requests to the log per file instead of one. Files of format version 1 have no incarnation, so
until the first new file only their positions are compared.

**Test.** `ContinuousBackupTest.continuesInNewTimelineAfterRollback` and `savesNoFileThatWasReadDuringRollback`.
