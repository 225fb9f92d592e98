# client-46: A view can show one part of an edit before another

Found by a model's review of exception X3.

**Symptom.** Each chunk, each open container and the inventory showed only its own committed states, in order, but their combination need not have
existed. A player with eight chests of different areas open saw a wrong total in 3 to 9% of frames while others transferred items between them, without any fault.

Nothing is stored wrongly, and no edit can use an item that only the view has. It takes parts that reach the gateway from different stores, such as
those on two sides of an area's border. A gateway reads from the stores of its own zone, so with one store per zone it takes a change of store.

**Cause.** A gateway sent what had arrived. It did not wait until the other parts' stores had reached the same log position.

**Fix.** The gateway applies each edit to its copies in one step, and reports the parts that may lack one as stale: see [Whole edits in views](../design/whole-edits.md).
The rest of this entry describes the partial fix of release 0.3.0, which that design has replaced.

**Release 0.3.0, for open containers and the inventory.** Their change logs keep each change's position and cause. `ItemChangeQueue` sends a connection the changes up to
the lowest watermark of these parts, and keeps the rest for the next flush.

- An edit need not wait if its reply has shown that the gateway has all of its deltas, so a player's own effect still shares the reply's frame.
- A reply's position is only an upper bound. Changes are therefore grouped by edit, and an edit also waits if it follows a waiting one in any part.
- A container's snapshot waits like a change, at the highest position that it or any other part includes.
- A change waits for 50 ms and one flush at most. Parts that are behind it are then ignored until they have passed it.

Two players make transfers between the chests, while the observer deposits items and reopens chests:

| | Without | With |
|---|---|---|
| Simulator, four seeds, 133 transfers/s: frames with a wrong total | 16 of 599 | 0 of 593 |
| Own edits whose inventory change came with the reply | 170 of 186 | 170 of 186 |
| From another gateway's submission to the view: p50, p99, maximum | 45, 86, 91 ms | 42, 85, 104 ms |
| Opening a chest: p50, maximum | 16, 20 ms | 16, 33 ms |
| Real cluster with six stores, about 80 transfers/s: frames with a wrong total | 35 of 651 | 0 of 698 |
| Own edits whose inventory change came with the reply | 113 of 123 | 116 of 123 |
| From submission to the view: p50, p99 | 108, 235 ms | 136, 389 ms |

The real cluster's figures are one run each on 32 cores with a load average of 160 to 200 from other work, so its latencies do not show the fix's cost.

**Cost.** The model-run tester `y1` had 600 players of one gateway watch two chests under 1,000 transfers/s. The event loop took 5.1 to 5.2 s of processor time in 10 s,
against 2.2 to 2.4 s before, in three intervals each, because each viewer now queues each change.

**What it left.**

- A store that lags by more than the timeout, or fails. Let an edit change A and B, let A's partition stop before the gateway has its half, and let a later edit change
  only B. B's history is linear, so showing the later edit shows half of the first. Withholding it, or unloading everything that lags, contradicts
  "other partitions are unaffected" or removes the inventory from the view. A change of store takes longer than the 200 ms of visibility allow.
- A container or inventory that a client still shows while its snapshot is on the way: after a reconnection, a change of store or a congested socket.
- A frame that exceeds the client's frame limit, and is split.
- Blocks, also in a healthy system. A view has chunks in nearly every store, so each change would wait for the slowest of them, and slow links hold back
  chunks one by one. This was not attempted again.

**Failed attempts.** Holding all container and inventory updates until every part had reached the latest change of any starved a view whose parts kept changing:
33 frames instead of 89, and 4 to 8 of 50 own inventory changes came with their reply. An [earlier attempt](../design/reply-effects.md#whole-edits-for-other-viewers)
held all deltas for at most 30 ms. Marking only the deltas that a reply had delivered as complete missed those that a store had delivered first: 45 of 50.

**Tests.** `PartialEditViewTest` with both SDKs, `PacedViewStatusTest`, `EditSequencerTest`, `ItemViewConsistencyTest`, and `PartialEditChecker` in every simulated run.
If no edit waits, all four seeds of the first fail, and the checker fails `ItemViewConsistencyTest`. Without status reports, those seeds and two cases of the second fail.
