# Independent review of the overlapped handover

Scope: request bursts, the early probe, direct batches, carried images and `ChunkLookahead`. The review found no
counterexample to P1-P4, and changed no server code. Tests below are in `HandoverTest`; rows without one were only reasoned.

| Attempt | Why it fails | Test |
|---|---|---|
| An uncommitted image | Only a fenced lease without an unanswered batch is captured. A refusal discards the copy first. | `imageOfRefusedBatchIsNotCarried` |
| A stale image after an eviction or a chosen branch | A transfer needs an entry with the previous token, and the floor stops that token from returning. | `choiceOfBranchInvalidatesImage` |
| A reply that commits nothing reveals an image | Such replies wait for a guarded batch. Only `Retry` and `Redirect` do not, and they hold no outcome. | `rejectionOnImageIsAnsweredOnlyAfterCommit` |
| The new holder's session expires before its transfer arrives | The later holder's token, or the ended session, refuses the transfer and the batch. | `delayedTransferIsRefusedAfterLaterHolderHasWritten` |
| The lock leader changes | A resent release has no image, so the next holder reads. | `releaseThatIsResentToNewLockLeaderCarriesNoImage` |
| The log leader changes | Transfers are resent before batches. In the other order, the batch's token does not match. | `transferPrecedesItsBatchAfterLogFailover` |
| An edit arrives after the probe, and joins a direct batch | Each edit's own probe number is checked. | `editThatArrivedAfterProbeStaysOutOfDirectBatch` |
| Batches that share a resource change order | A lease names its newest batch, and the direct batch is always submitted first. | `editStaysBehindUnsubmittedBatchOnSameResource` |
| An image lacks custom data | Stores omit it only for chunks, which are never carried. | |
| Unbounded memory | A worker queues 64 images, and the lock leader keeps 4 MiB. Lookahead makes 10 requests per tick. | |
| A released command has another effect | `UpdateFences` and releases change the same state and give the same verdicts. Transfers have a new tag. | |

With the probe check of direct batches removed and transfers made unconditional, the tests of the second, third and seventh rows failed.

## Accepted costs

- **P5 has a wider window.** An edit that arrived and was probed before a partition can now run and be saved during it, while
  the session is valid. The release probed after the run, and so delayed that edit. `docs/guarantees.md` says so.
- A refused transfer refuses its batch, so all of that worker's uncommitted edits are retried.

## The simulator's progress check had become weaker

Since d6ba23b, players without `admin` proved final progress with a `CancelTrade`, which uses no chunk. Fewer players contended
for the town, and a client that could save no chunk edit would have passed. They now have `explode`, and every player again
saves an edit on all four chunks. Seeds therefore no longer refuse an explosion for a missing permission; they still refuse
administrators' actions. Seeds 7000-7199 pass, with 25,120 carried images and 157 refused batches.
