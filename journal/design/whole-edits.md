# Whole edits in views

**Problem.** An edit's deltas reach a gateway from several stores, so a frame could show half of it ([client-46](../bugs/client-46.md)). The earlier
fix queued each container change for each viewer, and covered neither blocks nor faults.

## Design

1. `EditSequencer` applies all deltas of an edit to the gateway's copies in one step. A viewer copies the bytes that it lacks, as before, and so gets whole edits
   if it writes all of its changed parts.
2. An edit is complete when its `deltaCount` deltas have arrived. A player's edit always has a delta of the sender's record, which is not awaited unless that record
   is subscribed. A block edit of another gateway's player therefore never waits, and neither does an edit that a reply delivers.
3. Otherwise some delta is of a resource that may not be subscribed, and the edit waits for `ViewFrontier`: the lowest watermark of all partitions.
4. A partition that is 100-120 ms behind a known position leaves that minimum, and is stale. Its parts still get their deltas.
5. A snapshot does not say which edits it includes. Viewers load it once the frontier and its own watermark have passed the highest position known at its arrival.
6. `StatusReporter` compares a viewer's parts with what its client was told, but only after an event that can change a status. Otherwise a flush reads a few flags.

## Options

| Option | Result |
|---|---|
| Each delta lists its edit's resources | Not built. It would wait only for the partitions involved, but needs a third stored delta format. It still needs watermarks, because a subscription to blocks skips deltas and a snapshot can replace one, and it still needs rule 5. |
| Every edit waits for the frontier | Not built. One store's pause would delay all changes, and a reply could not carry its effect. |
| Report the parts that show the incomplete edit, instead of the lagging ones | Not built. Every newly loaded chunk would be stale while any partition is unavailable. |
| Ask another copy for the missing delta after 50 ms | Not built. The gateway does not know which delta is missing, and `StoreViewClient` already changes store after 150 ms. |
| Group numbers for paced chunks | Not built. A group never ends on a link that stays behind, unless the gateway copies its bytes for each viewer. Held chunks are stale instead. Split frames need nothing, because both SDKs join fragments. |
| Invalidate the logs of a lagging partition | Not built. An overloaded store would cause a snapshot for every viewer. |

**Entities** that are stored in chunks need nothing further: crossing a border is an edit of two chunks. To **send distant changes less often** without making
them stale, a `ChangeLog` must remember the offset of its last change whose edit had another part. A viewer may then hold back any log whose unsent changes are all later.
[Fewer frames](fewer-frames.md) did not need that.

## Cost

A scaled-down `crowd.yaml`: one gateway, three workers, six stores, 400 players in the town, 300 builders and 40 explorers, at 2,400 edits a second. The runs alternated
on 12 CPUs of a machine with a load average of 35 to 75 from other work, so only the CPU times are comparable. All invariants held in all runs.

| | Before | After |
|---|---|---|
| Gateway's event loop, cores over 15 s | 0.236, 0.226, 0.231 | 0.237, 0.227, 0.240 |
| Visibility p99, ms | 63, 73*, 155* | 65, 239*, 67; 63 in a run without the CPU sample |
| Chunk load p99, ms | 22, 41*, 91* | 44, 265*, 39; 35 in that run |
| Steal time, cores | 0.23, 0.04, 0.43 | 0.10, 0.16, 0.24 |

\* The harness declared the run invalid, because its bots lagged.

The loop's time is equal within the noise. The expected gain from deleting the per-viewer queue does not show, and was not measured with many viewers of one chest.
Chunk loads are slower by 13 to 21 ms at the p99 in the valid runs, which is the wait of rule 5.
About 250 partitions became stale once in each of three runs. In the one that was sampled every second, that was when the load started on cold stores, and never afterwards.

| Microbenchmark, ns per edit, with errors of 35-105% | Before | After |
|---|--:|--:|
| `FanOutBenchmark`, 3,000 viewers of every chunk; the code that it runs is unchanged | 29,900 | 33,400 |
| The same, two viewers per chunk | 1,790 | 1,450 |
| `EditSequencerBenchmark`, one chunk | | 16 |
| One chunk, waiting for the frontier | | 385 |
| Four chunks; waiting for the frontier | | 930; 1,150 |

## What was found on the way

- Fetching a subscribed chunk again named its partition's position floor, which could interrupt the subscription and make its viewers stale in a healthy cluster.
  The floor now applies only to a new subscription.
- Opening an open container stopped its changes until the snapshot. They now continue.
- A client that closes and opens a container can accept the snapshot of the earlier subscription. The gateway therefore reports a closed container as stale, in the next frame that has changes.
- At first only delivered deltas counted as known positions. With all of a gateway's stores cut off, its views stood still and nothing was stale. A reply's position now counts too.
- The first property test passed without rule 5, because a majority read usually outlasts the other stores' watermarks. It now opens chests while one store is delayed for 50 ms, and fails in one of its four seeds without the rule.

## Limits

- The unit of staleness is the partition. One subscription that cannot resume makes its whole partition stale.
- A redirect is a reconnection, so all parts are stale until the new gateway has confirmed them.
- A part whose log overflows between two flushes is stale until its snapshot, also in a healthy cluster.
