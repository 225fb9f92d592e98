# backup-30: Nodes that missed a deployment can date it

Found by the independent, model-run tester `y4`, twice on real processes, as a regression of [backup-29](backup-29.md).

**Symptom.** `backup follow`, one lock replica and one worker were down during a deployment. When `backup follow` resumed, another replica and the other
worker were down. The deployment was dated 10 s late, at the first replica's return, and a restore to a time between had the previous jars. Edits were not affected.

**Cause.** A node records when it learns of a rollout. Of two replicas' times, the earlier can be from a lagging clock, and the later from a replica that was down.

**Attempts.** The minimum and the median have both been built, and each is wrong in one of those cases.

**Fix.** No node dates a deployment any more. A worker sends `ReportRollout` on its commit stream before its first batch of a version, and `RolloutTable` records the
first report with the log's position. `LogHead` returns the list, change files store it, and a restore compares positions. A full backup takes its version from the same list,
because the lock service announces a rollout before it takes effect. `ActivationReports` is deleted.

**Options.** Adding the rollout to `EndOtherSessions` would have left the log without a first entry, so workers report rollout 0 too. Ordering reports by number alone
fails if the lock service loses a rollout before the log has its witness, so the last session id orders them first.

**Limits.** The log knows only a range after an upgrade or an accepted rollback, and so does a change file of format 2. A restore there refuses, and `--plugin-version` selects a version.
Using the recorded time in such files was rejected: it is the value that was wrong. The leader's time still decides among versions between two edits.

**Tests.** `DeploymentFaultsIT.restoresPluginsOfEachMomentAfterOutagesAndClockSteps`, `PluginRolloutTest.logRecordsRolloutOfEveryEditDespiteClockStepsAndLeaderChanges`,
`LogStateMachineTest`, `ClockStepTest` and `ContinuousBackupTest.continuesSeriesOfFormatVersion2`.
