# hang-8: edits that fail in a rolling restart

**Open.** Model-run benchmarks of `operations.yaml` found it.

A restarted worker's share takes 33 s to rise, and the scenario replaces all workers in 20 s. The last old workers so carried most
of the load. Once most live workers are below their full share, all now get it at once.
`PlacementPlannerTest.spreadsLoadOverLiveWorkersDuringRollingRestart` failed before that. The changes of [hang-7](bug-hang-7.md) apply too.

That was not enough. These single runs in 16 GiB, on different 32-core machines, had the warm-up and 60 s of the workers' restart,
under a load of about 26,000 edits/s:

| Code | Edits/s from the first stop on | Expired sessions | Verdicts | Moves of workers' regions |
|---|---|--:|--:|--:|
| eb81248b, which had not recovered from its cold start | 5,000 to 10,000 | 7 | 4 | 51 |
| After | 9,000 to 19,000; 30% of all acknowledgements took over 10 s | 0 | 0 | 2 |

With the later changes of hang-7 (8a61ee58) and the default heaps, one run of the warm-up and the whole restart failed **0.0075%** of
the edits, with a p99 of 4.4 s. Latency exceeded 100 ms only while workers restarted. The slowest edits waited in workers' queues, not for leases.

A second run gave workers' compilers the normal priority, without gain: 117 edits took over 10 s, with 1.4 cores of steal time. It showed the load of
each worker. After the last batch had stopped, two workers that were under 25 s old ran 6,100 and 8,300 edits/s, on a third of a core each,
while three of the second batch ran 400 to 700 each. So shares still rise too slowly when five of eight live workers have a full one.

Nothing was tried for the total power loss, which `CpuStarvationTest` still shows as an expected failure.
