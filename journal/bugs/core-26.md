# The world time jumped ahead at some lock elections

Found by an independent, model-run tester. If a restarted worker reached a new lock leader before the running workers renewed, ticks jumped by up to 7.5 s, and timers ended early.

**Cause.** The first request without a clock made the leader skip the unrecorded time, although open sessions had clocks.

**Fix.** The leader commits the new session at once, but answers only when the clock is set: by a renewal, or by a skip once every inherited session has been replaced or has ended.
Delaying the proposal instead would have kept the replaced sessions open, and with them the leader's grace for reconnections.

**Cost.** After a restart of all nodes, the first workers wait for the last, or for the expiry of its old session. That takes at most a term and the grace, about 5 s with 60 workers, counted from the election.

**Test.** `WorkerClockTest.newWorkerAtNewLockLeaderShiftsNoTick`.
