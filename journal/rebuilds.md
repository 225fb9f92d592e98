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

## `repair.yaml` on separate machines

Both runs had 6 gateways, 12 workers and 6 bot machines, no restarts for cold caches or the audit, and faults at fixed times from a
script. No edit failed. **Neither passes.**

| | `one_machine` size, 3 stores x 8 cores | `full` size, 30 stores x 3 cores | Limit |
|---|---|---|---|
| Wiped store: data; copies | 6.9 GB; 256 of 256 partitions | 10.5 GB; 26 of 26 | |
| Until the last copy | 62 s | 75 s | |
| Until redundancy, with comparisons | **70 s** | **153 s** | 45; 120 |
| Truncated file | 15 s | 23 s | 45; 120 |
| Return after 240 s: copies; bytes received | 0; 663 MB in the phase | 0; 79 MB | 1,500 MB |
| Until redundancy | **Last replay after 55 s** | **36 s** | 30 |
| Worst `ack` p99 of a group and phase | **129 ms**, in the rebuild | 89 ms in faults; **101** before them | 100 |
| Worst visibility p99 | **292 ms**, in the rebuild | 109 ms | 200 |
| Invariants | 14 of 14 | Not checked | |

What remains:

- The first column's rebuild is bound by the link, and its two sources' loops were 50 to 96% busy with players.
- In the second, all 26 comparisons ran interleaved, so the first ended 67 s after the first copy, and the last 78 s after the last
  copy. The second fault fell into that time.
- Replay applies every delta on the event loop, which was 96% busy with three stores. Applying partitions on several threads is untried.
  With 30 stores, 11 s of the 36 were the start of the process.
- `bench` exports the initial state through one machine, at 140 MB/s. The export and the audit were disabled for the 100 GB.
- No run was made on one quiet machine, so 200 MiB/s has not been shown. A lost machine's rebuild was tested only in the planner.

## Tests

| Row | Test |
|---|---|
| E6 | `CatchUpTest.logKeepsRecordsOfCopiesInProgress`, `copyThatOutlastsLogRetentionIsNotRepeated` |
| E7 | `CatchUpTest.returningStoreTransfersOnlyMissedRecords`, `missingBlockForcesCopyOnlyIfEveryPeerLacksOne` |
| Sorted files, rate, spread | `RocksRebuildTest`, `CopyRateTest`, `MovePlannerTest` |
