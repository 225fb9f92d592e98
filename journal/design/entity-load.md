# The load of 30,000 mobs

## Problem

`survival.yaml` puts 30,000 mobs, 1,000 carts, combat and contested pickups on the standard load, for at most 4 more cores. That is
60,000 steps a second, so a step, its share of a commit and its viewers' updates together have about 60 µs.

Unless a line says otherwise, figures are from a tenth of the scenario, one run each, on 15 CPUs that other jobs kept at a load average of 50 to 130.
Cache misses inflate CPU times there, and latencies mean nothing. Millicores are samples of async-profiler whose stacks contain entity code.

## A load that does not decay

The example game could not carry a steady load. Each row but the last two was foreseen from its rules, and not run.

| Decay | Change |
|---|---|
| Zombies are faster than players, so all end up chasing, and wandering takes the rest away from the players | A zombie wanders around its home, and chases only within 16 blocks of it |
| Killed zombies are gone | A successor rises at the home, in the same edit |
| Continuous bites kill every bot within seconds | A zombie withdraws for 10 s after a bite, and health regenerates |
| Drops of whole stacks and deaths left bots without item types, and 2.6 to 4.2% of the trades were rejected within 90 s | Bots drop single items, and a death takes half of each stack: at most 0.2% |
| Carts left their owners' views, so over 5% of the cart actions were skipped | A bot pushes toward itself, and turns only at an obstacle |

The commits of the last quarter are then 0.99 to 1.06 of the second's. A mob costs 0.38 commits a second with combat, and a viewer in the town,
with its 168 mobs, receives 4.5 kB/s for entities. No deposit was rejected.

A rule's teleport broke the bots: one that died before the first phase stayed at its home, and never completed its scripted view. Bots now return at once.

## Where the time went

| Cost | Change | Before | After |
|---|---|---|---|
| The first step after every crossing ran on the rule thread, which the event loop waits for. Each visit searched every entity's exit tick, and the queue of visits was a tree. | The source chunk's schedule hands the entity over; exit ticks are cached; visits are queued by tick; no streams in `PositionFeed`. Measured together, and with the next row. | 238 millicores on workers | 175 |
| Sparse mobs empty and fill chunks all the time. Each of three stores told every worker, and the owner listed the area. | Changes that concern only entities are reported every 4 s | 2,100 messages/s from stores to readers (390 without entities) | 560 |
| A change of one entity copied the chunk's map, and each viewer compared all its entities | Listeners get the changed ids | 174 millicores on gateways | 153 |
| Each viewer compared and encoded the same update | An entity keeps the encoded update to its successor | 17 of 153 for the comparison, and 36 of 236 for the encoding in a run with 2,320 players | Not measured |
| A gateway kept each chunk within 4 of a viewer decoded twice, and loaded entities only from cached contents, which can be evicted first | Entities come from the snapshot directly, and empty chunks allocate almost nothing | 29,000 `Chunk` objects for 17,700 subscribed chunks | 7,400 for 26,200 |

Keeping a chunk in the index while it has departure records would have removed the churn entirely. But a chunk's last departure is never
deleted, so every chunk that a mob has ever left would be leased near players.

## Wrong guesses

- Listing only the changed ids was expected to halve the gateways' cost, and saved an eighth. The cost is a few cache misses for each viewer and update, not the scan.
- Extra frames were expected to be the largest cost. They rose by 16% at most, because entities' changes join frames that are due anyway.
- The first run at full size, on an idle machine and before all changes above, collapsed: 79% of the edits failed, and the gateways collected garbage without a break.
  It counted 19,600 omitted entities. That check compared with the bot's own position, while an overloaded gateway is seconds behind it, and a death moves the view.
  It now also requires the origin of the last saved edit to be near. With 2,320 players on one overloaded gateway it counts none.
  The old check also counted 2 in one of three runs through the faults. It logged no details, so neither count is explained beyond doubt.

## View errors under overload

An overloaded run at full size still counted 4,270 errors. The check assumed that the gateway has the viewer between the last saved edit's origin and the bot.
But the SDK sends each edit from its origin, and a bot can walk away and return while those edits are pending. The gateway then rightly removes a column
of chunks next to the bot. The check now requires the origins of all queued and unanswered edits to be near too.

Both checks judged the same frames of about a fifth of the scenario, with two gateways and 4 server cores, one run each:

| Town | Old check | New check |
|---|---|---|
| 400 players | 1 | 0 |
| 600 players, until the end of the load | 25 | 0 |
| 400 players at 0.6 chunks/s instead of 0.27, with 70% of the edits failing | 1,489 | 79 |

In 1,285 of the 1,489, a pending edit's origin was at least 5 chunks from the entity, which is beyond the view. No frame had an entity twice.

The other 79 came from 11 frames, of which six also made 27 to 51 chunks stale, as a move of the view by three or more chunks does (view-1).

### view-1: the moves to dropped edits

A second model, which had written neither the gateway nor the check, reviewed both. For these runs the gateway added to each frame its own position of the viewer,
and for each removal the chunk at which the entity's departures ended. Both had two gateways, at a load average of 100 to 260.

| Run | Failed edits | Frames with entities | Errors | The gateway's position | The entity |
|---|---|---|---|---|---|
| A fifth of the scenario on 4 cores, 400 in town at 0.6 chunks/s | 88% | 560,000 | 3 | The origin of a dropped edit | Last shown 4 chunks from it. The end of its departures was not yet logged. |
| 400 in a town of 9 x 8 chunks at 1.2 chunks/s, on 2 cores | 75% | 120,000 | 59, in 4 frames with 33 to 49 stale chunks | The same | 5 chunks from it |

**Cause.** The SDK sends the move to a queued edit's origin before it has the credit to send the edit. If it then drops the edit, the check forgot that origin, although the
gateway had the viewer there: in all 62 cases it was the last move sent. The gateway was right. The 79 were logged without its position, so they cannot be traced; they have the same pattern.

**Fix.** Three versions had inferred the moves from the edits. `GatewayPositions` reads them from the frames that the bot sends: the gateway is at the move before the last answered
edit, or at a later one. In all 820,000 frames of these runs and the next, the gateway's position was one of those. The new check counted no error in the two runs.

**Strictness.** It no longer needs the bot or its queued edits to be near, since the gateway knows neither. The second run was repeated with a broken gateway, which removed
every sixteenth entity for one frame at its crossings:

| Counted by | Errors |
|---|---|
| Both checks | 3,646 |
| Only the new one | 1,229 |
| Only the old one | 4, each an entity that had crossed from 4 to 5 chunks from a dropped edit's origin |

The run at full size was not repeated.

## Open

- With 2,320 players on one gateway, entities took 38% of its event loop. A gateway also receives every container and machine delta of the chunks
  within 4 of a viewer, and fetches their terrain a second time. A subscription to blocks and entities alone would remove both. The second fetch is [gone since](entity-gateways.md).
- `entity_view_error_count` does not see an entity that a reconnection drops and shows again, or one that never returns.
