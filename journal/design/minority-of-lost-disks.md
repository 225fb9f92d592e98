# Two lost disks of five

## Problem

The [rejoin rule](rejoin.md) accepted a majority of rejoined voters, or a majority plus one of any. The extra voter covers one
lost disk, while the guarantee promised any minority. With five replicas, two stale voters and two rolled-back ones elected
a leader that lacked committed entries, and the one replica that had them truncated them.

`RejoinTest.keepsCommandsWhenTwoOfItsThreeCopiesAreLost` reproduces it on the release, with both disks rolled back and with
one wiped. With both wiped the release was safe, because it counted one empty disk only. The model finds it after 80,120
states (`MAJORITY_PLUS_ONE_IS_A_QUORUM`).

## The quorum

A set of voters must still be a majority after discounting up to `f` unverified ones. A majority plus `f` is the whole
group, so the rule collapses to: a majority of rejoined voters, or all voters. Nothing changes for three replicas.

| Option | Result |
|---|---|
| Keep four of five, and document one lost disk | Breaks the promise. |
| Trust a disk after a clean shutdown | The marker is on the disk, and a backup of a stopped node has it too. |
| All five (chosen) | After a power loss of all, five replicas need five instead of four. |

`resumesWithFourOfFiveAfterPowerLoss` asserted the unsafe rule, and became `resumesWithAllFiveAfterPowerLoss`.

## Beyond the limit

A follower checks each request against the last entry that it knows to be committed. The release kept that index in memory
only, so a check alone would stop the process once, and the supervisor's restart would truncate. The index now shares the
fsync of the next write, and is flushed before the replica stops.

If all log disks are rolled back, only the stores know. The leader compares each report with its position on arrival, and
stops once a heartbeat round proves that it was not merely deposed. Exiting alone was rejected on paper: each restart can
accept a few batches before the first report, until the log has passed the stores. Hence the marker file.

Not detected: a witness that returns after the log has overtaken it, and then gets only a snapshot or later positions.

## Model

The first attempt only raised the bounds. Five replicas with two rollbacks and one entry took 5,842,922 states (safe), and
the membership rows did not finish in minutes. Most states differ in who else is campaigning, so the larger rows allow two
candidacies in total, which cuts that row to 351,664. Every removed rule still gives a violation under that bound. The
model now also checks a leader when it wins, so a violation needs one entry less.

| Voters | Initial status | Entries | Rollbacks | States | Result |
|---|---|---|---|---|---|
| 5 | Active | 2 | 2 | 4,810,622 | Safe |
| 5 | Recovering | 2 | 2 | 3,822,857 | Safe |
| 5 | Active | 1 | 3 | 806,050 | Violation, as expected |
| 3, 4, 3 | Active | 2 | 1 | 1,434,699 | Safe |
| 5, 6 | Active | 1 | 2 | 4,599,257 | Safe |
| 6, 5 | Active | 1 | 2 | 4,724,499 | Safe |
| 3, 4, 5 | Active | 2 | 1 | 5,203,116 | Safe |
| 5, 4, 3 | Active | 2 | 1 | 9,747,622 | Safe |
| 3, 4, 3 | Recovering | 3 | 1 | | Not finished in 500 s |

## Growth

Found by reasoning, not by the model: a group grows from three to five while one old voter is down, and then the other two
roll back to images from before the growth. The three form the old group again. A group therefore grows only while all its
voters have stored the previous step. Until all five have stored the last step, it is not yet a group of five; the fault
test allows one lost disk in the seeds that change the size.

## Tests

| Row | Tests |
|---|---|
| A2 | `RejoinTest`, `RejoinModelTest`, `RandomFaultTest`, `LogRollbackTest`, the simulator's disk faults |
| C1, C15 (replicas' part) | `ReplicaHealthTest` |
