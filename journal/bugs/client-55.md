# client-55: A worker whose clock is behind runs an edit after its maximum age

Found by a model that read the uses of wall clocks, and reproduced on real processes and in the simulator. It is fixed except across a complete outage.

**Symptom.** With a maximum age of 1 s, an edit of age 5 s was `EXPIRED` under correct clocks, and `SAVED` while the workers' clocks were 60 s behind.
While they were 60 s ahead, a new edit was `EXPIRED`. The protocol's documentation required agreeing clocks, but that of `maxEditAge` had no such condition.

**Cause.** The deadline was a gateway's wall clock plus the age, and `Action.isPastDeadline` compared it with the worker's wall clock.

**Options.** Only the last was built.

| Option | Result |
|---|---|
| Send the remaining time | A delay between gateway and worker, or a paused worker, would not count. |
| The gateway converts the deadline to the worker's monotonic clock | A resend has the stamp of another gateway, so it would still compare two wall clocks. |
| Stamps in [world time](../design/wall-clocks.md) | It stops during a complete outage. Under correct clocks, an edit with a maximum age of 60 s would run after an outage of an hour. |
| World time that jumps by years at each cold start | Needs no wall clock, but expires all pending edits after a short outage, and a restore would set it back. |
| A `DeadlineClock`, exchanged like the world time, but started from the Unix time at each cold start | Chosen. It costs one number per renewal and per message of replies, and nothing per edit. |

A gateway cannot only adopt later readings: a fast monotonic clock, or a cold start with an earlier time, would leave its stamps in the future.
Adopting each reading fails too, because one that waited behind a pause would expire new edits. So a ping's round trip supplies the upper bound.

**What remains.** No server's monotonic clock spans a complete outage, so wall clocks measure it. If the new start is behind the former clock, pending edits
run late by the difference. That includes a former clock that was started from a wall clock that was ahead, or driven by a fast monotonic clock.
A new worker that is the first to reach a new leader has the same error until its first renewal after that of a running worker.

**Tests.** `LateEditTest.editExpiresAtItsMaximumAgeAlsoAtWorkerWhoseClockIsBehind` and six cases of `EditAgeTest` (wrong clocks of workers or gateways, drift)
failed without the fix. `EditAgeTest.completeOutageCountsAlsoIfWallClocksAreSetBack` is an expected failure. Its first version failed for the wrong reason,
the SDK's `editTimeout` of 10 s, which the cases with correct clocks revealed.
