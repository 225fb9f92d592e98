# 20,000 seeds on the release candidate of 0.5.0

At 6b81e42b, new seeds from 430,000,000, 440,000,000, 450,000,000 and 460,000,000 covered 121 simulated hours, in which the commit log refused 20,802 stale writes.
**Seven failed.** None lost or duplicated an edit, although a seed that misses a time limit ends before the checker runs.

| Seed | Failure | Cause | With a longer limit |
|---|---|---|---|
| 430001456, 430001558 | Edits have no outcome in time | [hang-37](../bugs/hang-37.md) | Passes |
| 440006775, 440008159 | Not every player saves an edit on four chunks | The same settings, with an edit deadline of 300 ms | Passes |
| 440006440 | No machine steps | The client that sets up the town could not log in at first, with 30 ms between zones, a deadline of 300 ms and a cache of one byte. The conveyors were presumably never installed. | Fails |
| 440005124 | A partition stays stopped | [store-37](../bugs/store-37.md) | Fails |
| 450000191 | A final view lacks a chunk | The view was recorded after 1 s, while gateways reloaded a repaired partition. | Passes with 5 s |

That commit allowed more time to seeds with a cache of one byte and 30 ms between zones. The exception has since been removed, so somewhat more seeds now miss the limit.
