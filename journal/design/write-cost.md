# The cost of a small write (E8), and write stalls (E10)

## Appended changes

A flush rewrote a resource's whole state, and all of its custom data if one key had changed.

| Option | Estimate for a 40-byte delta beside 50 KB | Outcome |
|---|---|---|
| A row per container and custom key | One container or value | Needs a migration of every row, and a range scan per load. Block changes and one large value would still be rewritten whole. |
| One row of changes, rewritten by each flush | 1.4 KB per flush at the best merge size, before compaction | Too close to the goal of 4 KB with compaction. |
| One row of changes, extended with RocksDB's string-append merge operator | 120 bytes | Chosen. Rows of 0.1.0 stay valid, so there is no migration. |

An append is not idempotent, and a failed write is repeated. Each delta has its version, so a load skips the doubled ones.

A load reads three rows without a snapshot. One that has lost a race to another load can see the old state and the changes that follow a
rewrite. Its result is discarded anyway, but the gap would look like damage, so it reads the state again.

`WriteCostBenchmark`: 1,600 chunks, 400 edits per flush, 256 MiB of database memory, a 4-core virtual machine, one run each. "Rewrite" is
the same build with `MIN_BASE_BYTES` out of reach. Disk bytes include the write-ahead log, flushes, compaction and the audit trail.

| Edit | Rewrite: rows, disk | Append: rows, disk |
|---|---|---|
| A block among 400 chests | 39,066 and 93,336 bytes (40,000 edits) | 119 and 356 bytes (1,000,000 edits) |
| A 16-byte key beside 50 KB | 44,300 and 109,239 bytes (40,000 edits) | 131 and 353 bytes (3,000,000 edits) |

The database is only 280 MB, so compaction adds little. In the fill below it added six times the rows, which would make about 1 KB.

## Filling a database

`FillBenchmark`, 4-core virtual machines whose speeds differ, one run each:

| Load | Options | Stalls | Compaction output |
|---|---|---|---|
| 20 MB/s for 150 s, without audit rows, 1 GiB of memory | Those of 0.1.0 | 0 | 10.5 GB |
| The same, 128 MiB | Those of 0.1.0 | 0 | 19.1 GB |
| The same | 4 jobs, 4 write buffers | 0 | 19.3 GB |
| 40 MB/s for 200 s, with audit rows, 128 MiB | Those of 0.1.0 | 0 | 48.9 GB |
| The same | 6 jobs, 4 write buffers, slowdown at 40 files | 5, for 0.4 s | 49.3 GB |
| The same | Values above 4 KB in blob files, with garbage collection | 88, for 22 s | 37.2 GB |

The guess was that too few threads or buffers cause the stalls. More of them gained nothing here. Blob files were worse: their garbage
collection moves every live value of the oldest quarter of files, even when there is no garbage.

On real processes, a fill at 20 MB/s still has write stops, although no edit expires; see [rebuilds](rebuilds.md).

## The disk metric

`/proc/self/io` charges a whole page cache folio for each write that dirties one. Overwriting 200 bytes of a large file and syncing them
was charged 15 KB on average, and the replicas' recycled segments are such files. The process now counts its own writes.
