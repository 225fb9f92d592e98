# A retained chunk that returned to the view was not stale

Found by a model-run tester of [whole edits](../design/whole-edits.md).

**Symptom.** A player left a chunk in the margin, others edited it, and the player returned. Until its snapshot, the chunk was inside the `view_area` with
old blocks, its status was `RETAINED`, and `hasStaleParts` was false. A client that trusted that method showed half of an explosion. Nothing was stored wrongly.

On a real cluster, one observer jumped by up to nine chunks several times a second. It saw this in 7 frames of 18 s without a fault, and in 10 more during store pauses and reconnections.

**Cause.** The gateway reported the change from current to retained, and a snapshot made the chunk current, but nothing reported the return. The snapshot is
in a later frame if the budget is spent, the link is full, or the contents need a fetch. A `welcome` also left retained chunks as they were, although the new view can contain them.

**Fix.** A returning chunk is reported as stale unless the same frame synchronizes it. A `welcome` makes all parts stale, and its frame lists the retained chunks again.
The same workload, with six stores instead of three, then had no such frame in 119 s.

**Cost.** A healthy cluster can now show a stale part after a jump: 43 of 1,573 frames in that workload, against none before. The walks of `PartialEditViewTest` still have none.

**Rejected.** Unloading the chunk would keep "no stale part without a fault", but makes a hole in the terrain, and turns a confirmation into a download.

**A wrong guess.** The first checker reported 717 frames. It compared with the last `view_area`, which only a client with a chunk cache gets after each move.

**Tests.** Two cases of `PacedViewStatusTest` fail without the fix. `view-statuses.test.ts` covers the TypeScript SDK.

## Tests that the change to whole edits had weakened

- `ItemViewConsistencyTest` had required an own change in its reply's frame, and failed in 1 of 50 edits, whose change a store delivered first. The protocol has always allowed that order, and
  `early_effects` exists for it. The original assertion now runs with stores that are 5 ms late, and another case holds back the reply and checks that a `PredictedView` applies the edit once.
- `PartialEditViewTest` had stopped checking the invariants, because its observer recorded no history. The Java observer now records one.
