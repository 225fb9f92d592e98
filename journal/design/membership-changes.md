# Membership changes that survive crashes

## Problem

The cluster file was both the address book and the desired membership. `cluster remove` unlisted a node to ask for its
removal, and so made a voter unstartable and unreachable while the group still needed it. A file was also accepted if it had
any new node, so an intermediate version could retire a current voter.

On the release, `MembershipTest.keepsVoterWhenOlderFileListsAbandonedReplacement` and
`handsOverAtOnceWhenLeaderIsUnlistedAndItsReplacementIsDown` fail.

## Options

| Option | Result |
|---|---|
| Replicate addresses in the membership | Clients and `cluster up` still read the file, so the node stays unstartable. |
| Change members by a request to the leader | Two sources of truth, and hand-edited files stop working. |
| A version number in the file | Hand edits and the release's files have none. |
| `retiring_nodes`, and a file must account for every member (chosen) | A node's state only advances, so an older file lacks a member or revives a retired node. |

A file of the release drops a node without naming it. That is accepted if it also adds a higher id, since ids ascend. A
node that leaves without having voted is recorded as retired too; otherwise an older file could bring it back.

## Further faults of the kind

- After a crash between `add` and `remove`, `cluster up` waited for a fourth replica that would never serve. It is now a
  learner in the state `standby`, and has caught up by the time that it is needed.
- A store was unlisted before it had drained. It retires in the same way.
- A leader stops replicating to a voter when it appends the removal, so the voter never learns of it. Replicating a little
  longer would miss one that is down or wiped. Instead, every replica without a leader asks its peers.
- Heartbeats do not wait for the disk. A follower now counts only if it has stored the previous step, and what committed
  three election timeouts ago. An absolute fsync limit would block all changes when every disk is slow.

A group whose voter is lost for good still cannot survive a restart of all its replicas until that voter is removed. That
is the [quorum rule](minority-of-lost-disks.md), with or without a change in progress.

## Tests

| Row | Tests |
|---|---|
| A3 | `MembershipTest.finishesChangeAfterPowerLossAtAnyMoment`, `MembershipChangeTest`, `MembershipCrashIT`, the simulator's membership faults |
| A4 | `MembershipChangeTest.restartedWorkersReachRetiringLeaderWhoseReplacementIsDown`, `MembershipCrashIT` |
| A20 | `MembershipPlannerTest`, `MembershipTest` |
