# backup-29: A lock replica's lagging clock backdated a deployment

A regression of [backup-26](backup-26.md), suspected in a model's review and reproduced on real processes. With one lock replica's clock 1 h
behind, the source of a continuous backup dated a deployment 1 h early. A restore to a time within that hour selects the jars by that date.

**Cause.** The earliest time of any node counted, because a node that was down records a later one.

**Fix.** The earliest worker still counts, because workers' clocks also date the edits. Lock replicas count only by their median.

**Limits.** If no worker reports the deployment and only two of three replicas do, the earlier counts, because a lagging clock cannot be told from a
replica that was down. The date is late if all workers and most replicas that answer have missed the deployment.

**Test.** `DeploymentFaultsIT.ignoresLaggingClockOfOneLockReplicaInTimeOfDeployment`, which failed before the fix, and `ActivationReportsTest`.
