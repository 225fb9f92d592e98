# Entities

## Problem

A survival game built on 0.3.0 emulated mobs with machines and block data. 3,000 of them cost 16,100 commits a second with nobody
online, and a viewer of 168 received 111 kB/s. A moving chest rejected 12 of 40 deposits, because containers are addressed by block.
No rule could see another player's position. And the usual fault of a partitioned world is an entity that exists twice, or not at all, at a border.

## Decisions

None of the rejected options was built, so they have no measurements.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where is an entity stored? | In one chunk. A crossing is an ordinary edit of two. | A resource of its own needs a spatial index, and a lease for each mob. |
| Where are its items? | In an ordinary container of the chunk, under a key above the block indexes. The ledger, census, delta validation, backups and the checker's item model needed no change. | Items inside the entity's record would need all of those again. |
| What does a mutation name? | That key (3 bytes). It is a hash of the id, so an undo's location is the entity with its data and container, as it is for a block. | The id takes 5 to 9 bytes, and the container would be another location. |
| What is committed? | Motions, which all end. | An endless velocity would make crossings for ever with nobody near. |
| Where is an entity whose crossing is late? | At its chunk's border, for rules. A box then needs only the chunks that it overlaps. | Its true position needs a margin of one chunk around each query: nine leases instead of one. |
| How does an old hint find it? | A crossing leaves a departure in the source chunk, which a later crossing removes after 10 s. | Searching the neighbors leases nine chunks for each lost pickup, and misses teleports. |
| How does a worker find entities? | One entry for each chunk in the stores' machine index, plus players' positions | Leasing every chunk near a player costs 25 leases a player even where there are none. |
| Who recovers a lost crossing? | The entry has one bit for a motion that ends two or more chunks away. Shorter ones wait for a player. | A bit for every pending crossing would change the index with most steps of a mob. |
| How do positions travel? | Whole lists, four times a second, for a worker's areas and their neighbors | Differences need repair after each failure and each change of the placement. |
| How do views change? | Each flush compares the changed chunks with what the client has, by id. | Per-chunk change logs can lose one half of a crossing on a slow link. |
| When does a logout rule run after a gateway's crash? | With the next login. A marker in the player record makes the two alternate. | A timeout needs an index of online players. |
| How does a client open a container? | It sends the list of entities whose containers it wants, and each flush compares their slots with the client's. | A change log for each container, as for blocks, ends at each crossing. Open and close requests race with refusals, which took three sets in the SDK for blocks. |
| What is stale? | A chunk's entities with their containers | A status for each entity cannot say that a spawn is missing. |
| How large is a worker's index? | Two bits for each chunk in its own areas, and one entry of a primitive map for each area of the world | Objects for each chunk, and for each area of all workers, were the first design. Listing only areas near players needs a watch protocol that tells entities from machines. |

The checker's invariant came first. Its forged histories include a copy that a later edit removes, a crossing at two positions, and a reused id.

## Undo across crossings

The first undo named an entity by its chunk and key, and reverted crossings like any edit. It could not return stolen items to a cart that
had moved on, and it followed items through at most 16 crossings. Reverting a crossing was also futile, since the restored motion crossed again.

| Option | Result |
|---|---|
| Select the later crossings too | Not built. A wandering mob adds thousands of edits, and any other player's deposit on the way blocks the chain. |
| Map each location to the entity's present chunk | Not built. The journal stores locations, and the entity moves between two commands. |
| Present the entity as a resource | Built. `EntityDeltas` moves its mutations into deltas of their own, in which a move cancels out. The planner, the tracer and the journal needed no new case. |

That needs deltas which name their entity and order its changes, so an edit that changes one ends with `SetEntityVersion`. Crossings and
wandering, which are most commits, have none. The same version replaces the pause for entities: a step treats one with a version above the last
that the command read as overwritten. Pausing its present chunk instead would leave a pause behind whenever a player moved it during an interrupted command.

Locating entities for each step scanned the whole trail once per step. It now takes one scan per pass, and a short one when the hints are 2 s old.

## Figures

These are from the simulator, whose time is not real, with one seed each.

| Measure | Result | Test |
|---|---|---|
| Commits of a mob that always walks, at 1.5 blocks/s, over a 24-block line with one border | 0.30 a second | `EntitySchedulingTest` |
| Leases and steps of 50 mobs without a player, in 10 s | 0 | `EntitySchedulingTest` |
| Deposits into a cart at 60 blocks/s, from three workers, with hints 0.75 s old | 40 of 40 saved | `EntitySchedulingTest` |
| Frames with entities to a viewer of 168 such mobs, without transport overhead | 1.7 kB/s | `EntityViewTest` |
| A change of motion with one segment | 28 bytes, and about as many for the old value | `EntityTableTest` |

Without entities, `EditBenchmark` with three edits per message allocates 3,203 to 3,275 bytes per edit before this work, and 3,243 to 3,283 with it,
in three alternating runs. Its time was 4.6 to 7.7 and 4.9 to 8.5 µs on a busy machine, which cannot show a small difference. [Entities under load](entity-load.md) has the runs on real processes.

The 28 bytes are more than the few that were planned: the tick takes 6 and the start 11. Both could be relative, to the spawn tick and to the chunk.

## Failures and wrong guesses

- **A rule could duplicate an entity by catching an exception.** A move is several mutations, and the limit on an edit's size throws between
  two of them without closing the transaction. Items were safe, because the ledger fails, but an entity without items was saved in both chunks.
  The engine now refuses to commit while a move or removal is unfinished.
- **Released SDKs would have failed on an entity's container key.** A reply lists the changed containers, and a predicting client turns each into a
  block position. The summary now omits these keys. The same assumption failed an undo that changed only an entity's slots, in a game with block rules.
- **An undo merged all keys of an entity's data into one value,** and so refused each edit that wrote two. The scripted tests wrote one key; random play found it.
- **Dropping stolen items hid them from an undo.** A spawn counted as a payment, so the player who picked them up was a protected buyer. An entity that
  is spawned to hold the items is now their container.
- **A client's computed position is no valid hint,** because it runs ahead of the crossing's commit. Updates therefore name the storing chunk.
- **Workers competed for a chunk without end.** A worker that had set one motion in another's area then followed every entity of that chunk, and
  mobs always have a next crossing. One seed of 300 missed its liveness timeout, at four edits a second in the town. A worker now follows only its own entities there.
- **A redirect closed an entity's container for a round trip,** because the SDKs dropped it at each login. One seed of 700 found that. It now stays, as stale.
- **The checker rejected every completed teleport,** because saving the position removes a reserved key. No seed had teleports until mobs made them.

Without the transits of `EntityView`, a viewer of 20 mobs saw as few as 13 while a store was paused. Without the stored tick, a paused worker saved steps twice.

## Open

- A gateway subscribes to the whole state of each chunk within 4 of a viewer of entities, and fetches its terrain again if it had only the blocks.
- Stores keep one index entry for each chunk with entities in memory, as they do for machines.
- The audit trail has no index by entity, so each round of an undo's tracing that involves one scans all partitions.
- A chunk keeps its last departures until the next one, however old they are.
