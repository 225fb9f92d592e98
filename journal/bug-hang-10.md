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
