# hang-7: a backlog that does not drain

**Partly fixed.** Several feedback loops are gone, but the standard load still failed edits on the machines measured here.

Model-run benchmarks of the release found it: `standard.yaml` with `jvm.memory_limit_bytes=16GiB` failed up to 78% of its edits.

## Causes

A cold start saturates the cores while the JVMs compile. Per-thread CPU time, collector logs and counters showed what kept them saturated.

| Cause | Evidence | Fix | Test, which failed before |
|---|---|---|---|
| Collector threads had a nice value of 5. They fell behind, and then stopped the node. | Each store was stopped for 19 to 37 s of 60 | Normal priority | `BackgroundThreadsTest` |
| Gateways resent a player's whole window after 4 s, and after any refusal | Up to 280,000 requeued requests/s for 5,000 edits/s | Only refused requests are resent, and those whose area has moved | `SharedStallTest` |
| Load was the number of executed edits, so a stalled worker looked idle | 12 to 42 moves of workers' regions per minute | Edits count on admission, and a shared backlog suspends balancing | `PlacementPlannerTest`, for the suspension only |
| Every 5 ms a store's client copied and re-evaluated all its pending reads | 360 evaluations per waiting read in 0.9 simulated seconds | Retries visit about 64 reads per check on average; hedges stop at their budget | `StoreReadClientTest` |
| Busy workers were [judged slow](bug-hang-10.md) | 1 to 7 verdicts per run | | |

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

## Open

The 16 server cores stay saturated in 16 GiB. On machine 2 the stores' collectors took 3 cores, with about 550 of 900 MiB in use after a
cycle, and gateways moved 1,000 to 2,000 partitions of views between stores per run. No test in CI shows this, since it needs the full load.
