# backup-36: a restore trusted a leader that had started with a wrong clock

**Symptom.** During an outage of `backup follow`, the log replicas and the worker restarted with a clock that was 10 s behind, as after a reboot with a wrong
hardware clock. It was corrected 12 s later, and `backup follow` resumed. `backup restore --time` exited with 0 and restored 1,085 edits instead of 304.

**Cause.** The fix of [backup-35](backup-35.md) distrusts a leader's clock that has stepped since its process started. This one was wrong from that start, so the correction
was the step. The batches with the wrong times counted as confirmed, because the worker shared the error.

**Fix.** Only two batches decide the position: the last included one and the first excluded one. If the backup host agrees with the log at either end of the window,
it must have confirmed the leaders' clocks of both, at the end of any change file of the series.

**Cost.** A time within the term of a leader that led at the end of no change file is refused, even if its clock was right. The error prints the positions.

| Other option | Why not |
|---|---|
| Distrust the clock before a step | It misses a leader that is replaced instead of corrected, and a correction that no batch follows. |
| Require the confirmation for every batch of the window | One short term would refuse a whole outage. |
| Use only the window's own confirmations | Every failover would refuse the times of its change file. |

**Test.** `ArrivalTimeTest.refusesOnlyTimesNextToLeaderThatStartedWithWorkersWrongClock` fails without the fix. `restoresEveryPositionAroundChangeOfLeader` bounds the cost.
