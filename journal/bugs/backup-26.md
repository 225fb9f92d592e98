# backup-26: A catch-up without workers backdated a deployment

Found by the independent, model-run tester `operator`. `backup follow` caught up on a deployment while all workers were stopped.
A restore to a time before the deployment then installed its jars.

**Cause.** Only workers recorded the time of a deployment. Without an answer, the series dated it at the start of the range.

**Fix.** Lock replicas record when each rollout completes, and their times [count too](backup-29.md). If no node reports one, the
series saves the edits and warns, but its time does not advance.

**Limit.** A node that was not running at the deployment records a later time, which counts if no other node answers.

**Test.** `DeploymentFaultsIT.reportsTimesOfDeploymentsWithoutWorkers`.
