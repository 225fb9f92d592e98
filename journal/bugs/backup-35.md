# backup-35: a worker confirmed the wrong clock that it shared with the log's leader

**Symptom.** While `backup follow` is stopped, the clocks of the log's leader and one worker step together, as on one host, and are corrected later.
`restore --time` exited with 0 on separate processes:

| Step | Workers | Expected edits | Restored edits |
|---|---|---|---|
| -8 s | 1 | 379, 375 | 684, 677 |
| +8 s | 2 | 369 | 68 |

A fourth run, at +8 s on the other worker, was refused.

**Cause.** The fix of backup-34 took any batch that agreed with its arrival time as a confirmation of the leader's clock. A worker on the leader's host always agrees.
The batches of a worker with a right clock then looked late, and counted from their wrong arrival.

**Fix.** A worker's agreement no longer suffices in two cases. They need the backup host to have confirmed the same clock.

1. The leader's clock has a net step since its process started. `ArrivalTime.hasStepped` records that. `clockId` alone cannot, because it also changes with the leader.
2. A batch's time is before the requested time, and its arrival after it. This covers a leader that started with a wrong clock, if any worker with a right one saved a batch then.

| Option | Why not |
|---|---|
| Require the host's confirmation of every leader | It refuses all times before a failover within an outage of `backup follow`. |
| Treat nearly equal values of `clockId` as one clock | Hosts that booted a few seconds apart can match while one is wrong. |

**Cost.** With right clocks, a time within a commit delay of over 2 s is refused if the leader of that delay was replaced before the change file's end.

**Test.** Four cases of `ArrivalTimeTest` failed without the fix.
