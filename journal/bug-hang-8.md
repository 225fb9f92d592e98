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

Nothing was tried for the total power loss, which `CpuStarvationTest` still shows as an expected failure.
