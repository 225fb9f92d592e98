# Replicas that return with an old or empty disk

The majority-plus-one rule below was [later replaced](minority-of-lost-disks.md).

## Problem

Raft assumes that a disk never forgets. If A and B commit an entry and B's disk is restored from an image, B and C can
elect a leader without that entry: a saved edit is lost, or a fencing token is issued twice. B cannot tell a rollback
from downtime. `RejoinTest.losesCommandWithoutTheRejoinRule` reproduces the loss.

## First design, which was wrong

A restarted replica stays silent until an entry with its nonce commits without it. If too few replicas are active, as
after a power loss, an election may count recovering votes but needs one more than a majority, and *those voters then
replicate normally*. The plan was a filter on vote messages in the transport.

The last clause is unsafe. With five replicas, the model finds this in 14 steps:

1. E campaigns in term 2. B votes for it, and then loses its disk.
2. A leads term 1, with B among its followers.
3. C votes for E, which now has a majority: E, C and the forgotten vote of B.
4. A commits an entry on A, B and D. E's log lacks it.

The model's trace elects A with three votes before the loss. The same ending follows if A is elected after it with the
four votes of A, B, C and D, so the larger election does not help. B forgot its promise to refuse term 1, and no rule
about elections alone restores that promise.

## Chosen design

One rule covers votes, acknowledgements and leadership confirmations: a majority of active replicas, or a majority plus
one of any. A replica becomes active when it applies the entry with its own nonce.

This is also less code. There is no silent phase and no message filter. "Refuse lower terms" and "treat the vote as
spent" follow from having stored the entry. A recovering replica catches up while it waits.

Two more rules came from reading the library and reasoning about a rolled-back leader:

- **A vote is never repeated.** Raft grants a repeated request of the same candidate. A leader of term 1 that is rolled
  back could win term 1 again, and write different entries under the same index and term. The model shows it in 8 steps.
- **Responses use the request's connection**, so that a grant for an old process never reaches a new one.

Two empty disks are two known losses, so only one counts. Otherwise two wiped replicas would elect the third, however
far behind it was.

The price is availability: with one of three replicas down, a restart of another stops the group until the third
returns or an operator overrides the wait.

## Model

`RejoinModel`, in the module's tests, is a breadth-first search with symmetry reduction. It is Java instead of TLA+ or
Promela because it then calls the production `Quorum` class and runs in every build. It checks that no term is won twice
and that later terms contain every committed entry. Each row allows one rollback or wipe at any moment.

| Replicas | Initial status | Terms | Entries | Clean restarts | States | Result |
|---|---|---|---|---|---|---|
| 3 | Active | 3 | 3 | 1 | 15,555,707 | Safe |
| 3 | Recovering | 3 | 3 | 1 | 8,395,622 | Safe |
| 5 | Active | 2 | 2 | 0 | 2,764,019 | Safe |
| 5 | Recovering | 2 | 2 | 0 | 8,992,868 | Safe |

| Change, with 3 replicas | Steps to a violation |
|---|---|
| Elections trust recovering voters | 7 |
| Commits trust recovering voters | 11 |
| Active on storing the entry, before it commits | 13 |
| Active on any committed entry, without a nonce | 14 |
| A vote may be repeated | 8 |
| All rules, but two rollbacks | 9 |

The last row is the limit of the design. Snapshots, membership changes and leadership confirmation are not modelled;
the seeded runs cover them. With a plain majority in `Quorum`, 13 of the 60 default seeds fail.
