# hang-10: false slow-node verdicts

**Partly fixed.** Model-run benchmarks found it. The latency on busy cores remains, as an expected failure in `CpuStarvationTest`.

Each of seven overloaded runs without a slow machine had 1 to 7 verdicts, such as a worker's round trip of 79 ms against a median of 9.
Each verdict on a worker discarded its session, and gave its areas to workers that had a backlog too. The judge inferred overload from the median
round trip, which need not rise with a backlog, because pings do not wait behind edits.

Workers now report their queue lengths. While they share a backlog, a worker, store or gateway must be an outlier for 30 s.
The [seven overloaded runs](bug-hang-7.md) with this rule, including [one rolling restart](bug-hang-8.md), had no verdict.
`SharedStallTest.givesNoVerdictToSlowestWorkerDuringSharedBacklog` failed before it.

The cost is that a faulty node keeps its work for 30 s instead of 3 during a shared backlog. Verdicts on replicas are unchanged, and
a single worker that a hot group overloads can still get one.

Verdicts still occur in the logins of a cold start, before any worker has a backlog: most runs of [hang-7](bug-hang-7.md) had one or two.
The run of 61a9f49a that missed the limit, with 64 to 71 ms, had three, and 9,000 further logins under load, against 2,600 in the run that passed.
Its slowest edits spent over half of their time between player and gateway, and under 1 ms waiting for leases or reads. Moves of players
after false verdicts are the likely cause; that was not isolated.
