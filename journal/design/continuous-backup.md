# Continuous backups, and restores to a moment

## Problem

Release c33b0fc had one page in flight, and restored one copy at a time: 19 and 27 MiB/s, or about a day each for 2 TB. After a bad plug-in,
the only way back was the last full backup.

## Decisions

Only the chosen options were built, so the others have no measurements.

| Question | Chosen | Rejected |
|---|---|---|
| Source of changes | The audit trail, up to the log's position at the start of the round. Any copy serves any page, also after days. | The log's feed drops records after 8 s, and a stopped backup must not hold up its truncation. |
| Unflushed records | The read takes a snapshot, which flushes the partition | Reading only flushed records adds up to 8 s to what a disaster loses |
| Files | One per round, with an entry per page, so a file is a consistent cut and a host reads only its partitions | One per partition and round is 2.2 million files a day |
| Replay | An external sort of a partition's deltas by resource, merged with the sorted full backup. Rows are ingested once. | Applying deltas in log order needs a whole partition in memory, 8 GB at the mission's size, or random writes |
| Time to position | The cut is before the first batch with a later time | Filtering batches by time keeps an edit and drops its predecessor when workers' clocks differ |
| Lag | Stores export the time that the command last reported | A metric of the command itself vanishes when it matters |
| An interrupted full backup | Its marker is held again, while stores still have it | Bringing finished partitions forward by replay would work after ten minutes too, but rewrites them all |
| A host's own load | A directory in `bootstrap/` keeps the store from starting, and records finished partitions | |

A trail has no record of a bulk load or of an operator's choice of branch, so stores report both as a gap. Replay also checks that each
delta has the next version.

## Measurements

One run each, of 4fac02ec, with incompressible chunks of 25 KB.

| Machines | World | Work | Time |
|---|---|---|---|
| One, at idle priority beside a load average of 58; 3 stores, no players | 1.5 GiB | Backup without a rate limit | 12 s, of which 5.4 s export, at 290 MiB/s |
| The same | | Restore of three copies | 27 s, or about 70 MiB/s per store after start-up |
| Separate; 6 stores under the standard load | 6.1 GiB | Backup | 62 s of export, at 101 MiB/s, and 11 s to read it back |

The last rate is near the 113 MiB/s of plain TCP that one such machine received in [another run](rebuilds.md). So one command's link limits a backup, however
many stores there are; 200 MiB/s per store needs stores that write to the destination themselves. A restore uses one thread per store.

Not measured: players' p99 during a backup, whose run was ended before its report; the speed of replay; and a world ten times larger.
