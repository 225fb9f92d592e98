# hang-9: a restart stops a group that has a replica down (open)

**Found by** an independent, model-run tester, `known`.

**Symptom.** With one of three replicas down, a restart of another stops the group until the first returns.

**Cause.** The [rejoin rule](../design/rejoin.md). The running replicas cannot tell this case from one in which the restarted disk was rolled back, and
the only other copy of a committed entry is on the missing replica. `RejoinTest.losesCommandWithoutTheRejoinRule` shows that loss, so the rule stays.

**Untried design.** That argument covers a third replica whose absence the group has not yet acted on. If the two others first committed that it counts as
recovering, no later quorum could exclude the replica that keeps running, which could then vouch for the restarted one. This changes the quorum rule, and needs `RejoinModel` extended first.

**Change.** `cluster status` names the awaited replicas and the operator's choices.

**Tests.** `RejoinTest.electsLeaderAfterRestartWhileAnotherReplicaIsDown` is expected to fail.
`ClusterHealthTest.namesReplicaThatRestartedGroupWaitsFor` checks the status.
