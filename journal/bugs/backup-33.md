# backup-33: `verify` called an intact series unusable

Seen once by an independent, model-run tester, on a busy machine: "no complete full backup precedes any time". It continues [backup-13](backup-13.md).

**Cause.** That run was not reproduced. The code has two ways to that message. A reader that stalls after it has listed the full backups can find all of them pruned, and
took that for an empty series. The script also starts `verify` after a fixed time, so the first full backup may not have been complete.

**Fix.** The search for a restore point starts again if it fails and a listed full backup has vanished. `verify` also skips an earlier timeline that is deleted meanwhile.
A series whose first full backup is incomplete has a message of its own.

**Limit.** A restore still fails if its own moment expires while it runs.

**Test.** `ContinuousBackupTest.listsEndPointsAfterAllListedFullBackupsWerePruned` suspends the reader with a named pipe.
