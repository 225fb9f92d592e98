# hang-8: edits that fail in a rolling restart

**Open.** Model-run benchmarks of `operations.yaml` found it.

A restarted worker's share takes 33 s to rise, and the scenario replaces all workers in 20 s. The last old workers so carried most
of the load. Once most live workers are below their full share, all now get it at once.
`PlacementPlannerTest.spreadsLoadOverLiveWorkersDuringRollingRestart` failed before that. The changes of [hang-7](hang-7.md) apply too.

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
while three of the second batch ran 400 to 700 each.

## The cause is compilation

**Wrong guess: that shares rise too slowly.** Each row is one run of the warm-up and the whole restart, at 99dade94 with the default heaps, on
an idle 32-core machine. All invariants held, and every edit got a result.

| Attempt | Failed edits | p99 | Missed machine steps | Slowest 1% of the worst class in workers' queues |
|---|--:|--:|--:|--:|
| All returning workers get full shares unless most *listed* workers have one | 0.014% | 2.6 s | 20,911 | 4.4 s |
| Every new worker gets its full share at once | 0.034% | 4.2 s | 24,358 | 4.1 s |
| Unchanged shares; workers run with `-XX:TieredStopAtLevel=1` | 0 | 633 ms | 8,155 | 0.5 s |

Without any of them, a run of bbad1bd9 failed 0.072%, so single runs differ tenfold, and these do not rank the first two attempts.

None was adopted. The first also failed `spreadsLoadOverLiveWorkersDuringRollingRestart`.

The third removes the optimizing compiler's work, and the profiling code that a new worker runs until then. But workers then need 4.5 cores for
`standard.yaml`, and all servers 12.9 instead of about 11.7. That run missed 11 limits, with a worst p99 of 66 ms. In 16 GiB the servers already use 14.7 to 15.1 of 16
cores, so as a default it could make a temporary backlog permanent; that was not measured. Starting the optimizing compiler late, one worker at a time, was not tried.

Nothing was tried for the total power loss, which `CpuStarvationTest` still shows as an expected failure.
