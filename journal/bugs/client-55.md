# client-55: A worker whose clock is behind runs an edit after its maximum age

Found by a model that read the uses of wall clocks, and reproduced on real processes and in the simulator. It is open.

**Symptom.** With a maximum age of 1 s, an edit of age 5 s was `EXPIRED` under correct clocks, and `SAVED` while the workers' clocks were 60 s behind.
While they were 60 s ahead, a new edit was `EXPIRED`. The protocol's documentation required agreeing clocks, but that of `maxEditAge` had no such condition.

**Cause.** The deadline is a gateway's wall clock plus the age, and `Action.isPastDeadline` compares it with the worker's wall clock.

**Why it is open.** No change was tried. If the gateway sent the remaining time instead, a delay between it and the worker would not count, and a resend at another gateway would still compare two clocks.
Stamps in [world time](../design/wall-clocks.md) would cover both, but gateways do not receive that time, and it stops during a complete outage while a client's edit ages.

**Test.** `LateEditTest.editExpiresAtItsMaximumAgeAlsoAtWorkerWhoseClockIsBehind` is an expected failure.
