# hang-15: the two leaders had no usable worker in common

**Found by** the model that fixed [hang-3](hang-3.md), with six chosen link cuts.

**Symptom.** Each lock and log replica lacked its link to one worker. Nothing was saved, although two workers, both majorities and the stores reached one another.

**Cause.** Each group ranked its replicas by their numbers of clients. Those were equal, so neither leader moved.

**Fix.** Twice a second, a worker tells every log replica whether it reaches the lock leader, a lock majority, the stores and a gateway.
A replica with such a worker outranks one without. Only the log follows the other group, so the two cannot chase each other. That is
sufficient: the lock leader has most workers, and so one of any majority of workers that reaches everything else.

**Cost.** Two small messages per second, worker and log replica. A worker keeps its message connections to the gateways open. The Raft and commit protocols' versions rose.

**Limit.** A worker does not know whether a gateway that it reaches has the stores.

**Tests.** `BrokenLinkTest.savesEditsWhileLeadersShareNoUsableWorker`, and `RandomLinkCutTest.savesAndShowsEditsWhileEachLeaderLacksWorker`, which failed 3 of 16 seeds before the fix.
