# client-46: A view can show one part of an edit before another (open)

Found by a model's review of exception X3.

**Symptom.** Each chunk, each open container and the inventory shows only its own committed states, in order. Their combination need not have
existed. In the simulator, a player had eight chests of different areas open, while another gateway's player made 200 transfers a second between them.
Without a fault, 14 of 157 frames had a wrong total. With one store cut off from the gateway, the view showed 797 and 803 of 800 items.

Nothing is stored wrongly, and no edit can use an item that only the view has. It takes parts that reach the gateway from different stores, such as
those on two sides of an area's border. A gateway reads from the stores of its own zone, so with one store per zone it takes a change of store.

**Cause.** A gateway sends what has arrived. It does not wait until the other parts' stores have reached the same log position.

**Attempt.** A connection with open containers held its container and inventory updates until all those parts had reached the latest change of any.

| In the simulator | Without | With |
|---|---|---|
| Frames with a wrong total, without a fault | 14 of 157 | 0 of 135 |
| Totals with a store cut off | 797, 800, 803 | 800 |
| Frames with container updates in 6 s of transfers with four reconnections | 89 | 33 |
| A player's own edits whose inventory change came with the reply | 50 of 50 | 4 and 8 of 50 |

It is not kept. Parts that keep changing postpone the frame without a bound, which breaks the 200 ms. An unavailable partition with an open chest would
freeze the inventory. And it does not cover blocks, or a container that a client still shows while its snapshot is on the way.
An [earlier attempt](reply-effects.md#whole-edits-for-other-viewers) held deltas for at most 30 ms, and so gave up under the faults that matter.

**What a fix needs.** In a healthy system: change logs that keep each change's position, so that a connection can be sent exactly the changes up to
the lowest watermark of its view. That is possible, and not built. Under a fault, no fix keeps the other promises. Let an edit change chunks A and B, let A's
partition stop before the gateway has its half, and let a later edit change only B. B's history is linear, so showing the later edit shows half of the first.
Withholding it, or unloading everything that lags, contradicts "other partitions are unaffected" or removes the inventory from the view.

**Test.** `PartialEditViewTest`, as an expected failure.
