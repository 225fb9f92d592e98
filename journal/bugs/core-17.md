# core-17: Item ids repeated after a rollback of the lock service and the log

**Found by:** the model-run tester `reversal`.

**Symptom:** The disks of both groups were rolled back while the workers were stopped. After `cluster accept-rollback`, a
crafted item got an id that existed, `world census` reported a duplicate, and plug-in version 3 had become version 2.

**Cause:** An item id contains a session id. The only durable witness of the lock service was in the log, and the log's old
copy agreed with the old lock disks.

**Fix:** The feed sends the witness to every store, which keeps it in `log-witness` (format 2) and reports it. The new command
`RecoverFromStores` stores the highest values under an incarnation that no lock history has. The lock service therefore
always ends its sessions, skips 1,024 ids past that witness and restores its rollout, even if the stores' files lag. A log that
has lost a witness but no position takes it back from the first reports, without an operator.

**Cost:** Each progress report carries the witness. Not measured.

**Tests:** `LogRollbackTest.issuesNewItemIdsAfterAcceptedRollbackOfLogAndLockService` and
`LockRollbackTest.keepsDeployedPluginsWhenLogIsRolledBackToo`. Both failed before the fix.
