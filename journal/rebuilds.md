# Rebuilds and catch-up

A wiped store never finished its rebuild while players edited (E6), and a store that had been down for three minutes copied
all of its data again (E7). Both were reproduced in simulation, not on the release's processes.

- **E6.** Every reconciliation reported copies in progress as lost, and each such report lets the log drop what the peers have
  flushed. With that report put back, `CatchUpTest` sees the last reports at positions 4,804 to 9,161 instead of about 200.
- **E7.** A copy behind the log's retention now replays a peer's [audit trail](audit-trail.md). The peer reads flushed blocks
  without a snapshot, since the links reveal any concurrent deletion. A larger log budget was rejected: it is heap on every replica.
  An empty copy is never replayed from a trail.

## Where the time went

The runs used virtual machines joined by a user-space tunnel, under the load of `repair.yaml` (12,000 players, 26,000 edits/s),
with a log budget of 128 MiB. A store of the first set received 113 MiB/s of plain TCP. Each row is one run with three stores of 8 cores and
6.9 GB per copy.

| Variant | Rebuild rate | Finding |
|---|---|---|
| Sorted files; 8 copies; one connection per peer; target delay 5 ms | 42 MB/s | |
| The same without a target delay | 40 MB/s | **Wrong guess: the rate control.** A connection answers one request at a time, and a busy source's loop takes 30 ms per ping, so it carried one page per 35 ms. |
| A connection per request; 16 copies; pages of 2 MiB; target 40 ms | 60 MB/s | The sources had just restarted. Sending took 5% of the samples of a source's loop. |
| The same without players | 115 MB/s, falling to 25 | Compaction wrote 12.5 GB for 4.8 GB copied, with 91 stalls |
| Without those rewrites | 115 MiB/s, the link's rate | Compaction wrote 0.76 GB |

The rewrites had two causes, which were removed together.

- RocksDB gives an ingested file a sequence number while any snapshot is open, and later compacts the file alone to clear it.
  Comparisons always have a snapshot open. Copies now ingest without `snapshot_consistency`; bulk loads still need it.
- An ingestion after the deletion of a header flushes the database, and a wiped store deleted one empty header per copy: 277
  flushes. It now deletes them all before the first copy.

The rate control follows LEDBAT: pings share both event loops and the network with players. A target of 5 ms was below the
standing delay of a busy store. With 40 ms, a constant increase of 25% gave a mean delay of 73 ms on a modelled slow link, so the
increase now shrinks as the delay approaches the target. That last change was not run on machines. The pings do not see the disk; a
source has one read in progress.

A small cache exposed a deadlock: block compaction dirtied entries after the last checkpoint, the feed paused, and no position
advanced to cause a flush. A partition with dirty entries is now flushed whatever its position.

## Replay on several threads

The first replay passed records to the feed's own path. With three stores it kept the event loop 96% busy for 55 s, and it loaded
the custom data of every edited resource. `RowReplay` now applies each partition's pages on a thread pool, straight into the rows,
while the open partition is an inert placeholder that is reopened afterwards. The last replay then ended after 21 s. Closing the
partition first was rejected, because peers take a missing copy for a lost one.

## Comparing new copies

Hashing 201 MB of loaded chunks took 600 ms of CPU for the scan with a lookup per row, and 160 ms with cursors. Larger batches and
bypassing the block cache gained nothing measurable. SHA-256 took 170 ms. A chunk with stored terrain and pending block changes is
recompressed for its hash: 350 us with six changes, and 210 us since a palette is built with a table instead of a hash set. These are single
runs on a shared machine. Skipping the recompression for bulk-loaded terrain was rejected, since it would help benchmarks only.

## `repair.yaml` on separate machines

Each column is one run, with 6 gateways, 12 workers and 6 bot machines, and with faults at fixed times from a script. The second
runs had the parallel replay and the faster hashing, other machines, and the restarts for cold caches and the audit, which the
first omitted. No edit failed, and each partition was copied once. **None passes.**

| | `one_machine` size, 3 stores x 8 cores | Second run | `full` size, 30 stores x 3 cores | Second run, 4 cores | Limit |
|---|---|---|---|---|---|
| Wiped store | 6.9 GB | The same | 10.5 GB | The same | |
| Until the last copy | 62 s | Not recorded | 75 s | 54 s | |
| Until redundancy, with comparisons | **70 s** | **51 s** | **153 s** | 61 s | 45; 120 |
| Truncated file | 15 s | 13 s | 23 s | 26 s | 45; 120 |
| Return after 240 s: bytes received | 663 MB | 765 MB | 79 MB | 79 MB | 1,500 MB |
| Until redundancy | **Over 55 s** | 23 s | **36 s** | **33 s** | 30 |
| Worst `ack` p99 of a group and phase | **129 ms** | **131 ms** | **101 ms** | 89 ms | 100 |
| Worst visibility p99 | **292 ms** | **239 ms** | 109 ms | 91 ms | 200 |
| Invariants | 14 of 14 | 14 of 14 | Not checked | 14 of 14 | |

What remains:

- With three stores, two of them serve all 12,000 players during a fault, with loops 50 to 96% busy. The link bounded the first rebuild.
- Of the last run's 33 s, 14 were the start of the process, on a machine that then lost a fifth of its CPU time to steal. In the next
  17 s, the busiest partition replayed alone at 4 MB/s, and 18 partitions whose records the log still had caught up through the event loop.
  Untried: requesting a page while the previous one is applied, and using `RowReplay` for any large backlog.
- No run was made on one quiet machine. A lost machine's rebuild was tested only in the planner.

## Tests

| Row | Test |
|---|---|
| E6 | `CatchUpTest.logKeepsRecordsOfCopiesInProgress`, `copyThatOutlastsLogRetentionIsNotRepeated` |
| E7 | `CatchUpTest.returningStoreTransfersOnlyMissedRecords`, `missingBlockForcesCopyOnlyIfEveryPeerLacksOne`, `replayResumesAfterCrashes` |
| Sorted files, rate, spread | `RocksRebuildTest`, `CopyRateTest`, `MovePlannerTest` |
