# A few slow players closed a gateway's logins

Eight players with slow edits, among 220 idle ones, kept a gateway from admitting anyone.

**Cause.** `AdmissionLimit` took the median of edits, and kept samples until it had eight. Whoever edited most determined it.

**Fix.** `PlayerLatencies` keeps one sample for each of the quarter of the players who edited last, for at most 5 s. Missing samples are zero.

| Option | Result, by calculation |
|---|---|
| One sample per player who edits | Eight slow players are still all of the samples |
| All online players, the idle ones as zero | Needs a true majority, but never sees an overload while half are idle. Lags by 3.5 s at one edit in 5 s, in which 875 more players are admitted. |
| A quarter of the online players (chosen) | Needs an eighth. Lags by 0.7 s at that rate. |

**Cost.** A slow minority above an eighth still closes logins if the others edit much less. If under an eighth yield a sample in 5 s, only the standing queue
shows an overload. `launch.yaml` was not run again.

**Test.** `LoginQueueTest.admitsNewPlayerWhileFewPlayersHaveSlowEdits` was an expected failure. `PlayerLatenciesTest` covers rates and expiry.
