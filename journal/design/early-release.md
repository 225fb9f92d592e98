# The tail of a handover, and why there are no loans

After the [overlapped handover](handover.md), a distant trade on separate machines still waited 11 to 16 ms for its lease, and
25 to 33 ms when the lock replicas' machines had steal time. Its breakdown also showed 1 to 2.5 ms of batch timer and 1.5 to
6 ms of probe in the median, where a direct batch has neither.

`HandoverBenchmark` reproduced that once its one-way delays were 1.2 to 2.2 ms, as on those machines. With one gateway and seed 1;
p50, p90 and p99 in ms, each row on top of the previous one:

| | Offer | Acceptance at once | Offers without a direct batch | Messages per edit |
|---|---|---|--:|--:|
| Before | 31.8, 40.1, 47.1 | 31.8, 38.6, 45.8 | 25% | 6.26 |
| Direct batches with more than three in flight | 30.8, 33.7, 43.1 | 30.5, 33.9, 42.1 | 1% | 6.27 |
| Twice the budget of direct batches; not adopted | 30.8, 33.7, 43.5 | 30.7, 33.9, 42.8 | 0% | 6.28 |
| Release at submission | 30.8, 33.5, 39.1 | 30.5, 33.6, 37.4 | 0% | 6.27 |
| Urgent edits skip the 4 ms timer that a gateway's links share | 29.3, 31.5, 39.6 | 29.5, 31.6, 37.8 | | 6.28 |
| Release at submission also while the holder's own fence is unanswered | 29.1, 31.2, 35.1 | 29.4, 31.3, 34.4 | | 6.31 |

An edit that waits for nothing has 23.6, 27.0 and 28.8. With acceptances 1.5 to 4.5 s after the offer, the p99 is 34.8 for offers and
36.5 for acceptances. A trader's block edit, which sometimes waits for the gateway's timer and then for its own record, has 36 to 37.
Each figure is one simulated run, and equal variants differ by up to 3 ms at p99. No batch was refused in any run.

## Direct batches

Three uncommitted batches were taken as a sign of a slow log. Across machines, probe and commit take 11 to 13 ms, so a healthy worker
often has three. The limit is now eight, and the budget alone bounds the rate.

## Release at submission

**Removed again.** Commits 400d0fec and 077a78d4 have it. In healthy runs on separate machines, the log refused 10 to 31 batches per run
with `TOKEN_MISMATCH` on a player record. Delays there vary far more than the simulated ones, so the assumption below that the fence is rarely
first was wrong by enough to matter: a refusal fails the machine steps of every batch in flight, and the gain was within the noise.

A record is in an uncommitted batch for 3% of the time, so the p99 of trades contained most of a commit. The holder now releases when
that batch is submitted. The batch needs one hop to the log, and the next holder's fence needs three and a Raft round, so
the fence is rarely first. If it is, the log refuses it and the next holder's uncommitted edits are retried.

The first plan made the fence conditional on the image's version. That forks the history: a holder that read an old version
from a damaged store, and wrote once, has an image with the log's current version and other contents, while its batch is refused.
The fence therefore names the batch itself, by session, stream and number. It is a new command, so released verdicts are unchanged.

During a failover of the log, resends race. Releases are early only while the oldest submitted batch is under 40 ms old, so
only the handovers of an outage's first 40 ms can be refused.

| Rule | Test |
|---|---|
| The commit overlaps the handover | `HandoverTest.holderReleasesBeforeItLearnsOfItsCommit` |
| The fence depends on the batch | `HandoverTest.transferThatOvertakesHoldersBatchIsRefused`, `BrokenRuleTest.detectsTransferAheadOfHoldersBatch` |
| No early release while the log is slow | `HandoverTest.imageOfRefusedBatchIsNotCarried` |

Seeds: 400 from 74,000,000, and 600 from 75,000,000 with the last row. None failed, and they released 15,800 records early.

On separate machines, the limit of eight and the release at submission alternated with the old code in two runs of `standard.yaml`.
With 12 workers, a trade's median time in batch timer and probe fell from 3.2 to 0.8 ms; starved bots invalidated that run's tails.
With 60 workers, the p99 of acceptances and offers was 66 and 60 ms against 73 and 73. That is not a proven gain: each has 900
samples, and block edits, which neither change affects, had 56 against 62. The p99 without lease waits was 10 to 15 ms lower in
both variants, so the goal of 10 ms is missed there; the wait itself has a median of 11 ms.

## Loans

Loans were not built. Their gain is bounded by stages that were measured on separate machines, with 12 workers: a round trip, which is
the probe, took 3.6 ms, and the wait for a lease 11.2 to 12.4 ms. That is two round trips through the lock leader, and 4 to 5 ms for
its Raft round.

A loan replaces the Raft round by the lender's probe, which P5 requires and which can start only when the request arrives.

| Design | Path | Wait, ms |
|---|---|--:|
| Handover | 2 round trips and a Raft round | 11.2-12.4 |
| Loan through the lock leader | 2 round trips and a probe | 10.8 |
| Loan whose answer goes straight to the borrower | 1.5 round trips and a probe | 9.0 |

The best case gains 2 to 3.4 ms, for 1,770 connections between workers. A lender lends only committed state, so at p99 it would give
back the 4 ms that release at submission gained. Nor would cores fall by a tenth: lease traffic is 0.33 of 3.0 server messages per
edit, and a loan with its probe and return needs 8 messages, as the two handovers that it replaces do.

The next step would be to reserve the waiter's token when it joins the queue. The leader could then forward a release before that
commits, which hides about one round trip. It changes what the lease journal proves, and was not built.

## Acquiring ahead in another worker's area

Not built. With placement by hash, 2.7% of explorers' edits waited for a lease. With regions, 0.9% do, so they no longer set the p99:
82.4 ms against 80.7 without waits, in one run on separate machines. A player who
changes worker must also wait for their own record, which cannot be acquired ahead, and the chunk's grant overlaps that wait.
