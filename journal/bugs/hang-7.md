# hang-7: a backlog that does not drain

**Partly fixed.** The backlog of a cold start now drains, also in 16 GiB. Edits still time out during its first 4 s, and for up to 52 s in 16 GiB.

Model-run benchmarks of the release found it: `standard.yaml` with `jvm.memory_limit_bytes=16GiB` failed up to 78% of its edits.

## Causes

A cold start saturates the cores while the JVMs compile. Per-thread CPU time, collector logs and counters showed what kept them saturated.

| Cause | Evidence | Fix | Test, which failed before |
|---|---|---|---|
| Collector threads had a nice value of 5. They fell behind, and then stopped the node. | Each store was stopped for 19 to 37 s of 60 | Normal priority | `BackgroundThreadsTest` |
| Gateways resent a player's whole window after 4 s, and after any refusal | Up to 280,000 requeued requests/s for 5,000 edits/s | Only refused requests are resent, and those whose area has moved | `SharedStallTest` |
| Load was the number of executed edits, so a stalled worker looked idle | 12 to 42 moves of workers' regions per minute | Edits count on admission, and a shared backlog suspends balancing | `PlacementPlannerTest`, for the suspension only |
| Every 5 ms a store's client copied and re-evaluated all its pending reads | 360 evaluations per waiting read in 0.9 simulated seconds | Retries visit about 64 reads per check on average; hedges stop at their budget | `StoreReadClientTest` |
| Busy workers were [judged slow](hang-10.md) | 1 to 7 verdicts per run | | |

## Runs

Each row is one run on an otherwise idle 32-core virtual machine. All but one were stopped after 60 s of load, without a report.
The load is about 26,000 player edits/s. The fixes were not measured one by one.

| Machine | Code | Variant | Edits/s in the last 6 to 9 s | Notes |
|---|---|---|--:|---|
| 1 | eb81248b | 16 GiB | 2,000 | 5.9 cores of steal time; 0.4 to 1.1 in this machine's other rows |
| 1 | eb81248b | 16 GiB | 4,000 | |
| 1 | eb81248b | 16 GiB, land claims | 4,000 | |
| 1 | eb81248b | 16 GiB, land claims | 5,000 | |
| 1 | eb81248b | Default heaps | 40,000 | Below the load for most of the run |
| 2 | Before, with majority reads | 16 GiB | 3,000 | 7 expired sessions |
| 2 | After | 16 GiB, whole scenario | 32,000 | **42% of edits failed.** No expiry, verdict or move; no invariant violated |
| 2 | After | 16 GiB, land claims | 22,000 | **35%** of acknowledgements took over 10 s |
| 3 | After, without a limit on the scan of reads | 16 GiB, store caches of 150 MiB | **6,000** | Workers' collectors used up to 5.2 cores |
| 3 | The same | Default heaps | 32,000 | **24%** of acknowledgements took over 10 s |
| 4 | Final | 16 GiB | **10,000** | **38%** of acknowledgements took over 10 s, and the backlog grew. Workers' collectors used 3 cores. |
| 4 | Final | Default heaps | 26,000 | **12%** took over 10 s; the backlog had drained after 42 s |

Machines 3 and 4 also had other changes that machine 2 lacked, so the reason for their workers' collector time is not isolated.

## Failed attempt

Machine 2's build skipped whole hedge checks in proportion to the pending reads. Reads then left a paused store too slowly, which
`StoreReadClientTest` showed.

## Majority reads and view moves

Profiles and counters of 731266bc showed why [majority reads](store-4.md) had made the default heaps fail too. A store that lags
makes digests differ, and the resulting work made it lag more.

| Cause | Evidence | Fix | Test, which fails without it |
|---|---|---|---|
| Each repeated read decoded all blocks of its chunk | 39% of a store's CPU time, and 43% of its allocation | An exact hash is requested only once two digests of one version differ, and is computed by section | `StoreReadClientTest.requestsExactHashOnlyIfDigestsOfOneVersionDiffer` |
| Each hedge check visited all reads, also those with no further store | 33% of a worker's CPU time, and 78% of its allocation | A check visits 512 reads | None; the profile shows 7% |
| Reads were hedged to stores with an equal backlog | About 100,000 hedges each by workers and gateways in 30 s | No hedge to a store whose last reply took longer than the read has waited | `StoreReadClientTest.sendsNoHedgesToStoresWithEqualBacklog` |
| Views followed whichever store lagged least, and each move confirmed every subscription | 500 to 1,670 moves in 30 s; afterwards 9 to 170, and 544 with steal time | While another copy was unhealthy in the last 10 s, a store must stall for 1 s or lag for 10 | `ViewTest.movesNoViewWhileStoresLagInTurn` |
| A read of terrain compared the whole chunk, which machines keep changing | 6,000 to 16,000 repeated reads by workers in 30 s; afterwards under 400 | It compares only the blocks, which are all that the worker takes | `TerrainReadTest`; `CustomDataTest.takesNoDataFromReadOfBlocks` guards the rest |
| Viewed terrain evicted the states that the feed needs | The feed's loads in the stores' profiles | A full cache drops stored terrain first | `TerrainReadTest.storedTerrainEvictsNoState` |
| Stores' collectors ran continuously, with 1.3 GiB of the limit unused | 600 of 894 MiB used after a cycle; stores stopped for 8.6 s of 35 in total | In 16 GiB a store gets 1,222 MiB, a worker 252 and a gateway 674. The servers hold 15.5 GiB. | `NodeCommandLineTest` checks only the sizes |

**Cost.** Views leave the second store that fails within 10 s after 1 s instead of 150 ms. The read protocol has a new version.

**Without gain:** huge pages for small heaps, a store cache of 150 MiB, and a smaller cache beside a larger heap. In one run with a
different collector on each store, the parallel collector took 0.09 cores and G1 0.29, against about 0.6, but they stopped their stores
for 9% and 14% of the time. Generational Shenandoah took 0.83.

Each row is one run on an idle 32-core virtual machine; rows of one machine ran in sequence. "Drained" is the first window, of 5 or 10 s,
from which the gateways' p99 stayed below 1 s. Runs with a duration were stopped, and have no report. Several were profiled.

| Machine | Code | Variant | Drained | Result |
|---|---|---|---|---|
| 5 | 731266bc | Default heaps, 50 s | No | p50 8.5 s |
| 5 | 731266bc | 16 GiB, 42 s | No | 14,000 edits/s |
| 6 | With the decoding by section | Default heaps, 45 s | 30 s | |
| 6 | The same | 16 GiB, huge pages, 40 s | No | 20,000 edits/s |
| 7 | 43bcbc55 with the cache's change | 16 GiB, 35 s | No | p50 250 ms; stores' collectors 2.9 cores |
| 7 | The same | 16 GiB, store caches of 150 MiB, 35 s | No | p50 170 ms |
| 8 | The same | 16 GiB, mixed collectors, 45 s | No | p50 200 ms |
| 9 | c33b0fc | 16 GiB, 40 s | 20 s | 15.2 of 16 cores in use afterwards |
| 9 | With the reads of blocks | Default heaps | 10 s | **Passes**; worst p99 46.9 ms |
| 9 | The same | 16 GiB, store heaps of 1,250 MiB, 45 s | 25 s | 16.0 GiB resident |
| 10 | The same, with store heaps of 1,076 MiB, their caches of 230, and workers of 230 | 16 GiB, land claims | No | 3.6% failed; found [operator-15](operator-15.md) |
| 11 | 8a61ee58 | 16 GiB | 30 s | **No measured edit failed**; worst p99 383 ms |
| 11 | 8a61ee58 | `faults.yaml` | | **Passes** |
| 12 | 8a61ee58 | Default heaps, with 3 to 4 cores of steal time | 40 s | 0.00007% failed; worst p99 3.7 s |
| 12 | 8a61ee58 | 16 GiB, land claims | 40 s | `failed_fraction` 0, but `outcome_max_ms` is infinite; worst p99 1.2 s; two sessions expired in the warm-up |
| 13 | 61a9f49a | Default heaps | 10 s | No edit failed, but the worst p99 was **71 ms**; see [hang-10](hang-10.md) |

[The manual](../../docs/performance.md) has the later runs.

Machine 12's infinite `outcome_max_ms` was no edit without a result. A player's edit with an infinite outcome always counts in `failed_fraction`, which
was 0. The only other source is a *saved* machine step above the last bound of the workers' histogram, 10 s. This follows from the code; that run's report
was not kept. An edit without a result makes a run invalid, and none of the later runs had one.

## Open

Workers without the optimizing compiler [failed no edit](hang-8.md#the-cause-is-compilation) in two cold starts, but miss the steady latency limit.

Compilers take 2 to 2.5 of the 16 cores for the first 30 s, and the steady load needs 12 with the default heaps and 14.5 in 16 GiB. Up to
25,000 edits so expire in the unmeasured warm-up, and in 16 GiB the latency limits are missed. `CpuStarvationTest` models the saturated
cores with pauses, as an expected failure. In 16 GiB, stores spend 1.4 cores on collections and about 1.1 on database reads. Most of those
are terrain for gateways, which the confirming store reads only for its digest.
