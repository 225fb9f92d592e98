# A reply carries its effect

## Problem

An edit reached its own player twice: as a reply from the worker, and one flush delay later as deltas from a store. That cost a
second frame, and `SAVED` preceded its effect for over 80% of edits.

## Design

The worker's reply holds the edit's deltas (up to 8 KiB, and only for a player with a view). `ViewRoute` takes them if they continue
its subscriptions, and drops the store's copies. The cache above it still sees one ordered stream per resource.

- A subscription of blocks only skips versions, so the version alone does not show a gap. The reply adds the previous block version.
- A copy can be ahead of every store. The subscription's minimum position rises to the reply's, so no later snapshot is older, and an
  offer is refused while a request is outstanding. The watermark does not rise: the same batch can hold a further delta.
- The first version took each contiguous delta by itself. If another gateway's player had just changed one chunk of a transfer,
  the other chunk was then shown a whole flush delay earlier. Now a reply's deltas are taken all together or not at all.
- The flush delay of a store's delta counts from the arrival of the first reply with that position or a later one (`CommitClock`).

## Measurements

`standard.yaml` on 26 separate machines, a 512 x 512 world, 4 gateways, 12 workers and 3 stores, before regional gateways. It is one
run of 125 s in which five variants alternated every 5 s, so each has five slices. All invariants held; the run's worst class
had a p99 of 72.5 ms, its visibility 80.4 ms, and a player got 8.8 KB/s. One store lost a core to steal. The code is in the
commit "Compare view policies: reply deltas, backdated flushes and held edits".

| Variant | Frames per player and second | Gateway cores | Worker cores | p99 of the 13 classes, ms |
|---|---|---|---|---|
| No deltas in replies | 10.15 | 4.50 | 3.21 | 63-82 |
| Deltas in replies | 9.57 | 4.34 | 3.15 | 52-69 |
| **And the delay counts from the commit** | 9.63 | 4.51 | 3.35 | 63-80 |
| That, with a delay of 66 ms instead of 60 | 9.22 | 4.48 | 3.31 | 54-72 |
| That at 60 ms, and holding multi-chunk edits | 9.64 | 4.53 | 3.33 | 54-79 |

Only the frames are outside the noise: worker cores differ by 0.2 between variants that do not differ for workers. The saving is 0.5 to 0.6
frames, not the estimated 1 to 2. A likely reason is that players who see many changes get a frame every flush delay anyway. Bytes and visibility are not
reported by variant. An earlier run is discarded: gateways moved thousands of players back and forth in it, and every variant had a p99 of seconds.

The simulator, with players on two gateways who each make 2 edits a second in four chunks (simulated time, from the click to each viewer):

| Variant | 4 players: frames/s, bytes/s, p50, p99 | 40 players |
|---|---|---|
| No deltas in replies | 7.14, 316, 66.0, 71.3 | 15.25, 1355, 43.6, 74.2 |
| Deltas in replies | 6.07, 315, 55.7, 69.5 | 14.96, 1350, 42.7, 73.2 |
| And the delay counts from the commit | the same | 14.96, 1350, 42.2, 72.6 |
| That, and holding multi-chunk edits | 6.08, 315, 56.1, 69.4 | 14.99, 1351, 42.8, 73.4 |

Counting from the commit gains under 1 ms with healthy stores. It is kept for lagging ones, whose first 30 ms it hides (`FlushTest`),
for 0.6% more frames. On a real cluster with one player, 200 of 200 replies came in the frame of their block and inventory.

## Whole edits for other viewers

The held variant delayed the deltas of an edit on several chunks until every store's watermark had passed it, for 30 ms at most. In the
simulator that wait was 0.2 to 1.1 ms, but no frame there had half an edit without it either, so it showed no gain. On the cluster it
cost no frames, and its effect on half edits was not measured. It needs a second ordering layer over snapshots, watermarks and
offers, waits for the slowest of all stores, and its timeout gives up under the faults in which halves were visible for up to 610 ms. It is not kept.
So the blocks of an edit are whole if it comes by a reply or from one store, and otherwise can span two frames. [Items](../bugs/client-46.md) wait for the stores.

## Tests

| Rule | Test | Broken version |
|---|---|---|
| A reply's delta continues the copy | `BrokenRuleTest.detectsReplyDeltaThatSkipsAChange` | `breakDeltaContiguity` |
| No snapshot is older than a reply's delta (P4) | `BrokenRuleTest.detectsSnapshotThatIsOlderThanAReplyDelta`, `ViewTest.copyThatIsAheadOfTheStoresNeverReturnsToAnOlderVersion` | `breakDeltaPosition` |
| One frame; all deltas or none | `PredictionTest.replyBlockAndInventoryArriveInOneFrame`, `replyNeverShowsHalfOfATransfer` | |
