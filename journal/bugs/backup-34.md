# backup-34: a worker's clock step within one change file gave a wrong restore

**Problem.** The fix of backup-32 compared a batch's time only with the period of its change file and with earlier batches. A file that follows
an outage of `backup follow` covers the whole outage, so any step that idle periods surrounded passed both checks. On separate processes, with one worker
and `follow` stopped, `restore --time` exited with 0 in both runs:

| Worker's clock | Edits saved before the time | Edits restored |
|---|---|---|
| 15 s ahead | 255 | 55 |
| 15 s behind | 266 | 673 |

The same checks took a batch that was delayed by over 2 s for a wrong clock, and then refused every time in its file. With right clocks, `--interval 1s` and syncs of 3 s on the log's replicas, it refused a time during the delay.

**Cause.** Between two readings of the log's head, the worker's clock was the only one.

| Option | Result |
|---|---|
| Refuse every time in a long file | Safe, but an outage of `follow` would remove `--time` for that period. Not built. |
| Let the leader stamp each batch | Changes the batch's format and the audit trail. A single clock would again decide. Not built. |
| Let the log record only disagreements | Unlimited coverage with right clocks, but a file could not tell agreement from a missing record. Not built. |
| Let the log record its leader's time once per second with a batch | Chosen. One small command per second, and at most 131,072 records in a snapshot. |

**Fix.** The leader proposes `RecordArrival` before a batch if its last record is a second old, and each change file stores the records of its range.
A batch whose time is after its arrival proves a wrong clock, so the restore refuses. A batch that arrived late was delayed, or its worker's clock was behind.
In both cases no player was told of it before its arrival, so it counts from then. A leader's clock that was ahead looks the same, so that clock
must agree with another batch or the backup host; `clockId` changes at a step and at a change of leader. The second in which a late batch arrived is refused.

A batch without an arrival time cannot be the last included or the first excluded one. Files of 0.3.0 have none at all, and keep the earlier checks.

**Wrong guess.** Pausing all log replicas for 5 s, or killing the leader, did not make the earlier code refuse. Nor did any delay within one long file.

A first version accepted only another batch as confirmation. With `--interval 1s` and syncs of 3 s, every batch near the time had committed late, and it refused.

**Tests.** `ArrivalTimeTest`, whose cases fail without the fix, and `ReleasedSeriesIT`, which restores to a time on separate processes.
