# Backup and restore

## Problem

One edit can move an item between partitions, and each partition flushes on its own schedule. A copy of the stores'
directories can therefore hold an item twice or not at all. A backup needs one log position for every partition.

## Options

Only the last was built, so the others have no measurements.

| Option | Verdict |
|---|---|
| RocksDB checkpoints plus the log's tail | Tied to the store count and the database format. It would also carry generated terrain: 40 million chunks of about 5 KB, all recomputable. |
| Export each partition from one store | A store failure repeats the partition, and the consumer runs on the event loop, where it cannot block for the disk or a rate limit. |
| Pull single pages at a marker | Chosen. Keys are equal on all copies and each image is self-contained, so any page can come from any copy. One page in flight bounds memory and load. |

## Decisions

- **The manifest's census comes from a second copy.** A census of the exported pages would only repeat the checksum.
- **Markers are renewed on every copy.** A snapshot expires ten minutes after its last use, per partition and copy.
  Reading alone would let the later partitions, and every failover copy, expire.
- **A restore is staged and renamed.** Writing `cluster.yaml` last is not enough: `cluster up` treats a directory without
  it as a new cluster.
- **Restored stores start in `bootstrap/`.** `cluster export` already moves that once, so a rebuilt host copies from
  peers instead of reusing the restored state. The move between file systems handled only small, flat directories; it
  now streams files and renames each subdirectory into place.
- **Hot chunks are counted from the audit trail.** The lock service knows only areas, and a counter per chunk would add
  work to every edit. The cost is that rejected edits are not counted.

## What failed

- The first manifest could not be read back: Jackson wrote `WorldSettings.getInitialCounter` as a field. The read-back
  that precedes `SHA256SUMS` refused the backup.
- The first retention test wrote an estimated 0.5 MB against a limit of 1 MiB, so nothing was trimmed. It now writes
  four times as much.
- That test then passed once and timed out once, with all 400 edits still listed. On an idle log each search reused the
  store's snapshot from before the trim, so the answer was complete and correct. The test now advances the log, and
  asserts that trimming is reported exactly when matches are missing.

## Measurements

One run each, on 12 shared cores at a load average near 150, for an empty world of 256 partitions: backup 28 s, restore
10 s. These show only the fixed cost under contention. Throughput on a large world and the effect on edit latency are
not measured, and the default of 32 MiB/s is a guess: half the rate at which stores copy from peers.

[Continuous backups](continuous-backup.md) has the later, parallel design.
