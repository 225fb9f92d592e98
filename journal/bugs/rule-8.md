# rule-8: The deployed plug-ins were lost with the workers' disks

Found by the independent, model-run tester `known`. After a deployment, all workers started with empty data directories. No
edit got a result, and `backup create` failed.

**Cause.** The lock service replicated only the digest of a version. The jars existed only on workers.

**Fix.** Before it activates a version, the command makes a majority of the lock service's voters sync the jars, outside the
Raft state. Each lock replica also fetches the current and the previous version by itself, which covers deployments of
0.2.0, new replicas and lost disks, and verifies them every minute. Workers, backups and exports fetch from workers and lock
replicas, and try the next node after a damaged copy. `cluster remove` keeps a node until a majority of the remaining
replicas has the versions that it holds.

[rule-19](rule-19.md) extends this to restored worlds.

**Cost.** A lock replica stores up to 16 versions, and hashes two of them every minute on a background thread. A deployment
fails if no majority of the lock replicas can write the jars.

**Test.** `DeploymentFaultsIT`: `keepsDeployedVersionsAfterAllWorkersAndOneLockReplicaLoseTheirDisks`,
`lockReplicasFetchVersionsThatOnlyWorkersHave`, `removesLockReplicaOnlyAfterRemainingMajorityHasVersions`,
`refusesDeploymentThatNoMajorityOfLockReplicasCanStore` and `rollsBackToInstalledJarsAfterAllWorkersLoseTheirDisks`.
