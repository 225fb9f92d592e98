# Damage to a chunk store's files

## Problem

Release 0.1.0 trusted RocksDB to either return an earlier state or fail, and answered every failure by discarding the whole
database. Both halves were wrong. Each fault was reproduced on the release's code with real RocksDB files:

| Row | Reproduction | Release | Now | Test |
|---|---|---|---|---|
| E1 | Real processes: truncate one store's manifest after a restart | All stores report `serving`; a saved block reads as air | Restored from the copy; without it, the copies are replaced | `StoreDamageIT`, `ContinuityTest.detectsTruncationOfTheManifestAtEveryRecord` |
| E2 | Flip a bit in the open log, fail `fdatasync` through `LD_PRELOAD`, write again | Rows 0, 1 and 7 of 0 to 7, no error | The partition is reported | `ContinuityTest.reopenReports*` |
| E3 | Zero 4 KiB of a log whose first block ends with a record | Rows 3 and 4 of 0 to 4, no error | The partition is reported | `ContinuityTest.zeroedLogBlock*` |
| E4 | Real processes: one flip in each store's audit file | Not all stores serve again within 3 minutes | No copy and no record is lost | `StoreDamageIT`, `RocksDamageTest`, `TableSalvageTest` |
| E5 | Type 5 in the second record of the manifest or log | No return within 15 s | Opens | `ContinuityTest.opensDespiteARecordOfARecyclableType` |
| A18 | Rename the directory to `world-🌍` | Quarantined, and the open fails | Opens whole | `EnvironmentTest` |
| C3 | `pread` fails with `EIO` through `LD_PRELOAD` | The open fails | The file's partitions are reported | `EnvironmentTest.failedReads*`, `classifiesErrors` |
| E10 | By calculation: 2 TB at 16 MiB/s | 33 h, from the start after each restart | 12 h, resumed | `ScrubTest` |

The first attempt at E5 changed the first record and did not reproduce it: RocksDB takes that record's type for the file's.

## Proving continuity

| Option | Verdict |
|---|---|
| One row for each write, trimmed by a range deletion | The deletion also covers a gap below it, and that is where a lost file leaves one. Untrimmed, it grows by 2.7 million rows a day. |
| A counter that each write increments with the `uint64add` merge operator | Constant size, and written first. A column family has one merge operator, and the default family needs string append for changes. |
| **Write n adds row n and deletes row n - 1; write 1 adds an origin row** | A gap leaves the row before it undeleted. Two live rows, and `SingleDelete` leaves no tombstones. Chosen. |

The chain is per partition and column family. One chain for the store would be simpler, but would turn every gap into the loss
of all partitions. With one for each partition, recovery can also apply the log's records after a gap, instead of stopping
there. That matters when every store's log is damaged: stopping rolls all copies back behind the commit log's truncation.

An ingested file cannot hold a chain row, because that key would widen its range and keep it out of the last level. A second,
tiny file would land in level 0 for each ingestion. So each file has a marker next to its first row, and the next link names
it. Only each table's last marker is read at an open, which suffices because a manifest with a gap is never admitted.

Opening a database of 5,000 table files took 0.60, 0.62 and 1.07 s, and 0.10, 0.11 and 0.19 s on the release (a loaded machine,
warm cache). Not profiled; each open links, lists and measures every file. Extrapolated, 2 TB in 64 MiB files takes 4 s.

## Logs

RocksDB's reader skips zeroed blocks silently and can loop for ever, so the store checks the framing itself and removes bad
records. After a bad record it trusts only that record's length or the next block. Searching for the next valid checksum would
recover more, but a player's custom data can contain a valid record.

The manifest is one small file on which all partitions depend, so it has a copy. Correcting single bits from the checksum was
rejected: in a 32 KiB record, 1 in 16,000 random corruptions would pass as one. RocksDB deletes the files that a truncated
manifest omits while it opens, hence the hard links before each open.

## Table files

| Option | Verdict |
|---|---|
| Drop the file, and lose all partitions in its key range | Keys are ordered by table first, so a flushed file, and any file of a small world, covers every partition. |
| Copy the intact partitions to a new database | Needs a second copy of the disk. |
| Rewrite only the file's own readable rows | The Java binding cannot list a file's deletions, so deleted rows would return. |
| **Rewrite what the database returns for the file's key range, then drop the file** | Costs one block's partitions. Chosen. |

`deleteFilesInRanges` skips level 0, so the file is dropped by appending a record to the manifest. The rewrite stops at 4 GiB.
In a larger database, a damaged file of level 0 or 1 therefore still costs the partitions that it covers. Those levels hold
about 0.03% of 2 TB.

A block that spans a table boundary also covers the empty tables in between, and so every partition. Nothing can prove that
they were empty.

## Sweep

`FileDamageTest` with `-Ddamage.caseCount=100`: 8 partitions, 225 writes, ingested files, and a flush by recovery and by
writes. A quarter of the offsets are in a file's last 53 bytes. Every partition must equal a model at its header's position,
apart from the damage that it records, and again after a second open.

Each kind of file got 100 flips, zeroed sectors, truncations, deletions and older versions. None of the 4,000 cases gave a
wrong row without recording damage.

| File | Complete | Earlier state | Audit or terrain lost | Some copies damaged | All copies damaged | Database quarantined |
|---|---|---|---|---|---|---|
| Manifest | 500 | | | | | |
| Manifest, with its copy deleted | | | | 96 | 112 | 292 |
| Manifest's copy | 500 | | | | | |
| `CURRENT` | 500 | | | | | |
| `OPTIONS`, `IDENTITY` | 500 | | | | | |
| Write-ahead log | 52 | 277 | | 144 | 27 | |
| Table | 12 | | 268 | 182 | 38 | |
| Blob | 160 | | 340 | | | |

A fault can miss: a sector may hold zeros already, a blob may have expired, and an older version may be the same file.

Earlier runs found four things:

- A log that is replayed twice repeats its appends, and the chain cannot see it if the replay ends with the last write. The
  contract of `RowChange.Append` allows repetition, so the test ignores it.
- `track_and_verify_wals` refuses a database without a log, which cost the whole database in 100 of 100 deletions. The chain
  makes the option unnecessary, so only a database of format 1 uses it.
- A table file with another's contents and the same size fails with an error that has a number and no file name.
- The check of file sizes at an open raced with compaction, and started needless repairs.

## Format 2

The migration adds a column family and rewrites the identity row. An absent chain is a valid chain of no writes, so there is no
intermediate state. Release 0.1.0 refuses the new family, and so cannot write past the chain. A gap that the release has
already left is invisible to the chain, and is found by comparing copies.
