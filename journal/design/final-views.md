# When to record the final views

## Problem

One run of `overload.yaml` never recovered from its overload, had a visibility p99 of 5.5 s, and violated `convergence`:
a viewer held version 4,851 of a chunk whose stored version was 4,958. Bench recorded the final views a fixed 3 s after the drain,
so a late view and a lost subscription gave the same report. The logs of that run were deleted, and it cannot be replayed.

## Late or lost

Three simulated stores and a gateway's `StoreViewClient` had 40 chunks with skewed edits for 30 s. The stores lagged by up to 8 s and
paused at random, while the client took deltas from replies, refetched chunks and subscribed again. Then the load and the faults ended.

| Seeds | Converged | Median | Over 3 s | Slowest |
|---:|---:|---:|---:|---:|
| 131 | 131 | 0.1 s | 12 | 16.1 s |

At 3 s, the slow seeds that were inspected had one to three chunks that were up to 347 versions behind. The 16.1 s match
`ReadVotes.MAX_CHANGING_WAIT_NANOS`: copies confirm a changing chunk at a future log position, which an idle log never reaches, so they answer
at their timeout. Stores that lag without pausing gave 0.1 s in all of 30 seeds.

Wrong guesses:

- **A subscription stays suspended after an older snapshot**, because `avoidLink` needs a healthy store. That would need a copy of only the blocks that is
  newer than its confirmed position. The digest of `ReadView` includes the whole version, so a test could not produce one, and no seed had an older snapshot.
- **The SDK leaves the gateway at the origin of a dropped edit**, so that the check expects other chunks. It sends the current position once its queue is empty.
- **Ten violations mean few chunks.** The checker lists at most ten examples of each invariant.

That wait was a bug of its own, [view-2](../bugs/view-2.md). [view-3](../bugs/view-3.md) has a second search for a lost view.

## Options

| Option | Result |
|---|---|
| A longer fixed delay | Slows every run, and accepts slow views in healthy ones. Not built. |
| Wait for the stored versions | Exact for blocks, but bots have no access to stores, with or without a coordinator, and a container has no target version. Not built. |
| Wait until no view changes | Misses a chunk that waits 16 s in silence. Chosen together with the next. |
| Wait while the gateway reports a part as stale | Misses changes that are queued in the bots' process. Chosen. |

The gateway's statuses only choose the time. The checker still compares the views with storage, so a false status cannot pass a view.
A block change after 3 s makes the run invalid, so a run whose blocks failed the old check still fails, with its real reason.

Containers and inventories of a waiting bot get the extra time without an error. Machines and rules change them after the drain, so a change does not show that they were late.

## Checks on real processes

Each row is one run on a saturated machine, with 16 players on two gateways unless it says otherwise.

| Servers | Check | Result |
|---|---|---|
| Unchanged, with `smoke.yaml` and its 60 players | New | All invariants hold; no block changes after the drain |
| Stores delay their updates to gateways by 15 s | Fixed 3 s | `convergence` violated |
| The same | New | All invariants hold; `slow convergence` after 13.8 s |
| Gateways drop one chunk's deltas, and suspend another's subscription | New | `convergence` violated for both chunks, after the 60 s |

Pausing all stores before the end of the load did not reproduce the violation, because the drain then waited for them too.
