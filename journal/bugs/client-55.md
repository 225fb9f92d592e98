# client-55: A worker whose clock is behind runs an edit after its maximum age

Found by a model that read the uses of wall clocks, and reproduced on real processes and in the simulator.

**Symptom.** With a maximum age of 1 s, an edit of age 5 s was `EXPIRED` under correct clocks, and `SAVED` while the workers' clocks were 60 s behind.
While they were 60 s ahead, a new edit was `EXPIRED`. The protocol's documentation required agreeing clocks, but that of `maxEditAge` had no such condition.

**Cause.** The deadline was a gateway's wall clock plus the age, and `Action.isPastDeadline` compared it with the worker's wall clock.

**Options.** The last two were built.

| Option | Result |
|---|---|
| Send the remaining time | A delay between gateway and worker, or a paused worker, would not count. |
| The gateway converts the deadline to the worker's monotonic clock | A resend has the stamp of another gateway, so it would still compare two wall clocks. |
| Stamps in [world time](../design/wall-clocks.md) | It stops during a complete outage. Under correct clocks, an edit with a maximum age of 60 s would run after an outage of an hour. |
| World time that jumps by years at each cold start | Needs no wall clock, but expires all pending edits after a short outage, and a restore would set it back. |
| A `DeadlineClock`, exchanged like the world time, but started from the Unix time at each cold start | The first fix. After a complete outage with clocks that were set back, edits still ran late. It costs one number per renewal and per message of replies, and nothing per edit. |
| The SDK computes a new deadline for a resend from its own monotonic clock | Keeps young edits through a short outage, but misses the old stamp's transit time, and does nothing for released SDKs or for edits that a running gateway holds. Not built. |
| The same clock, started from the world time plus 4 hours per session id | Chosen. Session ids rise across rollbacks and restores, which answers the objection to the jump above, and need no new stored state. |

A gateway cannot only adopt later readings: a fast monotonic clock, or a cold start with an earlier time, would leave its stamps in the future.
Adopting each reading fails too, because one that waited behind a pause would expire new edits. So a ping's round trip supplies the upper bound.

**The cost.** No server's monotonic clock spans a complete outage, and a wall clock that lost less than the outage's length looks right. So the only answer that is never
late is to expire every pending edit that has a maximum age, also after an outage of 5 s. A cold start outlasts the usual ages of 1 to 5 s anyway. Session ids have 39 bits,
which bounds the skip at 4 hours and needs milliseconds instead of nanoseconds; the SDKs limit the age to that.

A leader that started the clock for the first new worker would expire pending edits in an ordinary failover, and a running worker that had not yet renewed would run
edits with the new stamps late. So the leader starts it only once every session's worker has reported having no clock.

**Tests.** `LateEditTest.editExpiresAtItsMaximumAgeAlsoAtWorkerWhoseClockIsBehind` and six cases of `EditAgeTest` (wrong clocks of workers or gateways, drift)
failed without the first fix. `completeOutageExpiresPendingEditWhateverTheWallClocks` replaces an expected failure, and a case that required `SAVED` after an outage of 5 s.
`pendingEditSurvivesIfNewWorkerIsFirstToReachNewLockLeader` fails if the leader starts the clock at once.
