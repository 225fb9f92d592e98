# operator-1: status and `cluster down` counted replicas that do not vote

**Found by** an independent, model-run tester, `backup`.

**Symptom.** Two added lock replicas had not started, and one voter was down. Status said "no majority" while edits were saved, and
`cluster down` stopped a second voter without `--force`.

**Cause.** `ClusterHealth` inferred the voters from the cluster file, and a stopped node cannot say that it is a standby.

**Fix.** Replicas report their committed voters in `/status`, and the majority is counted among those.

**Test.** `ClusterHealthTest.ignoresAddedReplicasThatDoNotVoteYet`.
