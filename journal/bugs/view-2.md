# view-2: A busy chunk stays stale for 16 s after stores have lagged

Seen in the simulator during the search for [view-3](view-3.md), and written down as a caveat of the guarantees. An independent, model-run tester listed it as a bug.

**Symptom.** After stores had lagged and paused, a read or a new view of a busy chunk took up to 16 s more, although the cluster was healthy.

**Cause.** Copies of a changing resource answer at different positions, so from the second repetition on, a read names a future position for all of them.
Its distance and timeout grow with the duration of earlier rounds. A pause inflates both, and a store cannot be told to stop waiting.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| A lower limit than 16 s | A copy that lags by more would never vote, which `MajorityReadTest` requires while the third copy is down or wrong. |
| Stores answer early if the log is idle | Does not help while the load continues, and a store that lags sees an idle log too. |
| A message that withdraws a request | Needs a new format, and the reader still could not tell a useless wait from a needed one. |
| A second attempt beside the first | Chosen. Each attempt counts its own majority, so what is accepted does not change. |

**Fix.** `StoreReadClient.renewParallelCall` starts the second attempt once a round has waited 500 ms for an estimated position. It is replaced only when it has reached
such a round itself. So stores that do not answer get no further requests, and neither does a resource on which copies contradict each other.

| 300 seeds of `LagRecoveryTest` | Over 1 s | Slowest |
|---|--:|--:|
| The edits end with the faults, before | 22 | 16.06 s |
| The same, after | 0 | 0.58 s |
| The edits continue, before | 16 | 8.60 s |
| The same, after | 0 | 0.56 s |

**Cost.** A read that waits in this way sends about 8 more requests per 500 ms. Other reads are unchanged. The fix was not measured on real processes.

**Test.** `LagRecoveryTest` draws lags and pauses for three stores while it reads, subscribes and takes deltas from replies. Both cases failed without the fix.
