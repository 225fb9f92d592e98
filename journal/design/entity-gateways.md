# Gateways under entities, and short heaps

## Problem

At full size, 35% of the edits of `survival.yaml` failed on 16 cores, and the gateways collected garbage without a break. In `dense.yaml` they collected for a third of the time.

**Both scenarios still fail.** The gateways' collections are no longer the cause. Their event loops are, and so is the cold start.

## Method

A *quarter* is one gateway with a quarter of the builders, carters, explorers, mobs and machines on 256 x 256 chunks, and three workers. Its town has 400 players, with the servers on 7 CPUs,
or 800 on 6, which overloads them. Other jobs shared the processor's cache. Profiles are async-profiler's, over 28 s. **Each row on this page is one run, and none alternated.**

## What is live, and what is allocated

| Of 1,500 MiB, with 3,600 players and 65,000 chunks | Before | After |
|---|--:|--:|
| Byte arrays, nearly all of them the cache | 382 MB | 383 MB |
| Everything else | 176 MB | 145 MB |
| Objects | 3.4 million | 2.7 million |

**Wrong guess: that the heap is full.** Only 37% of it was live. A cycle that takes 0.4 s with a free CPU took 2 to 4 s on saturated ones, and kept the 100 MB/s that were allocated meanwhile. So 850 MB remained,
and the collector's heuristic, which reserves room for a cycle of that length, started the next one at once. Meanwhile the loop paid for the collector's barriers, and it was saturated already.

Entity code had 42% of that loop. A third of this grew with the overload: each change of a stale partition made every viewer look up the watermarks of its 81 chunks.

## Changes

| Change | Gain by itself |
|---|---|
| A viewer's cells are arrays and bit sets, and its changes one queue of shared objects. A chunk remembers that it has settled, and staleness is checked by area. A whole crossing starts no transit. `PositionPublisher` uses no streams. | Entity code takes 0.16 of the loop's core instead of 0.32, and allocates 18 MB/s instead of 46. Under overload, `EntityView.writeUpdates` has 14% of the loop instead of 33%. |
| A client that shows entities gets a full subscription at the first fetch. 95% of the chunks got one anyway, by a second fetch. | 65 fetches instead of 101 for a walk of four chunks. The quarter's logins took 16 and 18 s instead of 24, with the other changes. |
| Gateways get more of the budget beyond 16 GiB | With 2,250 MiB and the lower allocation, a cycle every 17 s instead of every 6, and 0.04 cores of the collector instead of 0.14 |
| `survival.yaml` has 20 server cores: the standard deployment's 16, and the 4 that its goal allows | Not isolated |

| Quarter with 400 in town | Loop | Gateway, cores | Worst p99, ms | Visibility p99, ms | Chunk load p99, ms |
|---|--:|--:|--:|--:|--:|
| Before | 0.87 | 1.84 | 55 | 150 | 76 |
| After | 0.76 | 1.61 | 64 | 86 | 24 |
| After, with the gateway's collector and optimizing compiler at the normal priority | 0.78 | 1.64 | 74 | 90 | 34 |

Steal time was 0.03, 0.21 and 0.05 cores. With 800 in town, the quarter is overloaded before and after the first two changes: 17% and 21% of its edits failed, with about 1 core of steal time.

## Full size

These runs had an idle machine, and a first split of the memory. All invariants held.

| Scenario | Failed | Worst p99, ms | Timeouts after the cold start | Cores | Gateways' loops | Collectors of gateways, workers and stores, cores | Steal, cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| `survival.yaml` | 2.4% | Over 10,000 | 55 s | 17.3 | 0.81 to 0.86 | 0.26, 0.66, 0.83 | 0.98 |
| `dense.yaml` | 0 | 160 | 80 s | 15.1 | 0.73 to 0.77 | 0.30, 0.53, 0.55 | 0.00 |
| `dense.yaml`, with the normal priorities | 0 | 138 | 50 s | 15.0 | 0.69 to 0.74 | 0.28, 0.52, 0.48 | 0.00 |

The first run was invalid, for a generator lag of 2 s, and its 3,535 view errors were counted by a check that was [later found wrong](entity-load.md#view-errors-under-overload).
In `dense.yaml` a gateway now collects for 13 to 15% of the time, but **no latency improved**: the run before had 130 ms at 15.2 cores.

That split gave a gateway 2,232 MiB, a store 2,286 and a worker 490, which is below the size for huge pages. Workers used 3.9 cores instead of 3.6. The final split therefore takes only from the stores and the lock service:

| MiB in 32 GiB | Gateway | Store | Worker | Log | Lock |
|---|--:|--:|--:|--:|--:|
| Before | 1,500 | 2,720 | 560 | 840 | 330 |
| After | 1,920 | 2,230 | 560 | 840 | 270 |

Budgets up to 16 GiB are unchanged, because [stores need their part](../bugs/hang-7.md) there. The normal priorities were not adopted: the quarter showed no gain, and the one full run had a stall of 4 s after its 100th second.

With the final split, and the other changes up to e53dcc86, no measured edit failed and all invariants held. Both runs missed their latency limits.

| Scenario | Worst p99, ms | Visibility p99, ms | Timeouts in the warm-up | Cores | Gateways' loops | A gateway's cycles | Steal, cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| `survival.yaml` | 95; machine steps 200 | 228 | Seconds 8 to 18 | 16.3 | 0.70 to 0.73 | Every 14 s | 0.02 |
| `dense.yaml` | 86 | 291 | The first 113 s | 14.9 | 0.72 | Every 8 s | 0.01 |

`survival.yaml` had no view error by the corrected check. It uses over 4 cores more than the standard load's 11 to 12.

## A short heap

Nothing bounded the players' state. The test is 4,000 scattered players who log in within 25 s at one gateway with 160 MiB, and `max_admission_delay` at 10 s.

| | Online | Failed edits | p99, ms | Collector |
|---|--:|--:|--:|---|
| Before | 0: the gateway went down | All | | 1.7 cores, in full collections |
| With `HeapGovernor` | 1,381; the others wait | 0 | 14 | 0.36 cores; one or two cycles a second |

The logins still caused 60 degenerated cycles, with pauses of up to 0.22 s, because each allocates 1 MB for its view. None followed after the last admission.

| Option for the signal | Result |
|---|---|
| A sum of estimated sizes | Not built. Decoded blocks of the movement check, entities, containers and queued messages would each need a term. |
| The heap's usage after a cycle | Not built. It was 850 MB for 560 live, so slow cycles would close the login queue. |
| That usage, less the allocation since marking began (chosen) | It still counts a burst's queued messages: on starved CPUs, about 100 players made it report 101 MB. So the state that limits online players ends after 5 s without a cycle. |

The run with 1,381 players preceded that timeout, and the margin that keeps the login queue closed down to 40%. Without the margin, the queue opened and closed six times in 15 s.

## What stands in the way

- A gateway's loop takes about 95 µs for each edit of the quarter, of which entities have a fifth. The profile is flat, and its top entries are cache misses. One loop serves 3,000 such players with no reserve for a cold start.
- Stores and workers now collect every 2 to 4 s, and together cost three to six times as much as the gateways' collectors. A store has 1,200 MiB live.
- A subscription to blocks and entities alone was not built. It needs a new form of the stores' digests, and by the profile would save under 4% of the loop.
- Cached chunks were not compacted further. They are a few large arrays, which the collector does not scan.

| Behaviour | Test |
|---|---|
| A congested viewer's queue is bounded, and loses no change | `EntityViewTest.showsTheLatestStateAfterALongCongestion`, which does not check the bound |
| One fetch for each chunk | `EntityViewTest.fetchesAChunkOnceForItsBlocksAndItsEntities` |
| The steps of a short heap | `HeapShortageTest` |
| The cache returns its memory | `ContentCacheTest.returnsMemoryOfLowerLimitAndKeepsNewestTerrainsIntact` |
| The estimate | `LiveHeapMonitorTest`, which does not check the subtraction |
