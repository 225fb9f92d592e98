# backup-9: Pruning left a directory, and two alerts forgot their state

Found by an independent, model-run tester, without a script.

**Symptom.** A kill during pruning left `.full-N.deleted` for good. `WildhearthBackupLagging` cleared a day after the
stores restarted, and `WildhearthDiskRepaired` missed a repair at start-up.

**Cause.** Only a second deletion of the same name removed the remainder. Both alerts read metrics that start again with
the process.

**Fix.** Each pruning removes remainders. A recording rule carries the backup's last time forward, and a repair count
above 0 alerts in the first hour of a process.

**Cost and limits.** An operator who ends continuous backups must remove the two rules. The recorded time is lost if
Prometheus is down for 12 hours while no store has it.

**Test.** `ContinuousBackupTest.deletesRemainderOfInterruptedPruning`, and `alerts-restart-test.yml` in `MonitoringIT`.
