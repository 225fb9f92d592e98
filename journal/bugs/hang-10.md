# hang-10: false slow-node verdicts

**Partly fixed.** Model-run benchmarks found it. The latency on busy cores remains, as an expected failure in `CpuStarvationTest`.

Each of seven overloaded runs without a slow machine had 1 to 7 verdicts, such as a worker's round trip of 79 ms against a median of 9.
Each verdict on a worker discarded its session, and gave its areas to workers that had a backlog too. The judge inferred overload from the median
round trip, which need not rise with a backlog, because pings do not wait behind edits.

Workers now report their queue lengths. While they share a backlog, a worker, store or gateway must be an outlier for 30 s.
The [seven overloaded runs](hang-7.md) with this rule, including [one rolling restart](hang-8.md), had no verdict.
`SharedStallTest.givesNoVerdictToSlowestWorkerDuringSharedBacklog` failed before it.

The cost is that a faulty node keeps its work for 30 s instead of 3 during a shared backlog. Verdicts on replicas are unchanged, and
a single worker that a hot group overloads can still get one.

Verdicts still occur in the logins of a cold start, before any worker has a backlog: most runs of [hang-7](hang-7.md) had one or two.
The run of 61a9f49a that missed the limit, with 64 to 71 ms, had three, and 9,000 further logins under load, against 2,600 in the run that passed.
Its slowest edits spent over half of their time between player and gateway, and under 1 ms waiting for leases or reads. Moves of players
after false verdicts are the likely cause; that was not isolated.

Of eight later cold starts, at f3c077ef and at 99dade94 with the attempts of [hang-8](hang-8.md), at least two had a verdict, on a worker and on a gateway, 10 and 12 s after
the nodes' start. A node is exempt only for 8 s. The run with the worker's verdict failed no measured edit, and a run without any verdict failed 4.9%, so these verdicts do not
explain the failed edits. Exempting nodes during a wave of logins was not tried: the wave is inferred from a growing total of players, which a slow
gateway's late report could also cause.

Of three runs of `standard.yaml` at f7f4fd02, only the one that missed the limit, with 55 ms, had a verdict: on a gateway, 27 s after the nodes' start.
