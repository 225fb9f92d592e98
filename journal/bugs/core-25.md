# The world time went back after full lock disks and a crash

Found by an independent, model-run tester. With the disks of all lock replicas full for 25 s, edits on held leases were still saved. After a crash of all nodes, the next edit had a tick 19 s before the last, and machines stood still for that long.

**Cause.** A new leader adds 6 s and a term to the replicated time. Nothing enforced that bound, because renewals and probes need no disk.

**Fix.** A renewal waits for a commit while the replicated time is over 6 s old. It uses the reset of a session's silence, so the session does not expire meanwhile.

The general test found a second way back, by up to 5 s: a worker that had been paused during one skip asked the next leader for a session, and its outdated clock was adopted without a skip.
Now only a worker with an open session can set the clock; see [core-26](core-26.md).

**Cost.** If the lock service cannot commit, edits on held leases stop within 7.5 s, as `cluster status` already said. A leader change in which no session survives can skip up to 7.5 s, although a worker had a correct clock.

**Tests.** `WorkerClockTest.ticksContinueAfterFullLockDisksAndPowerLoss` and `savedTicksNeverDecreaseUnderRandomFaults`. All eight seeds of the latter failed without the fix.
