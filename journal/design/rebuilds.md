# Rebuilds and catch-up

A wiped store never finished its rebuild while players edited (E6), and a store that had been down for three minutes copied
all of its data again (E7). Both were reproduced in simulation, and E6 later also [on the release's processes](#filling-and-wiping-a-store).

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
first omitted. No edit failed, and each partition was copied once. **None of these four passes.**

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

- With three stores, two of them serve all 12,000 players during a fault, with loops 50 to 96% busy. The link bounded the first rebuild.
- Of the last run's 33 s, 14 were the start of the process, on a machine that then lost a fifth of its CPU time to steal. In the next
  17 s, the busiest partition replayed alone at 4 MB/s, and 18 partitions whose records the log still had caught up through the event loop.

Three changes were considered:

| Option | Outcome |
|---|---|
| Request the next page while the previous one is applied | Chosen: `AuditPageReader` |
| `RowReplay` for any large backlog | Rejected without a trial. A peer may lack records that the log has, and a broken trail discards the copy. |
| More than 4 hashing threads | Rejected without a trial. Four already hash several times what the link delivers. |

The third run at `full` size, of 29e54df, **passed**; its [figures](earlier-cluster-runs.md#repair) are recorded separately. The return took
18 s: the first of 8 replays ended 12 s after the start command, and the last 3 s later. The wiped store had its last copy after about
64 s, which is 10 s later than in the second run. The machines and the numbers of gateways and workers changed too, so the run does not show
what the prefetch contributes. An earlier start on these machines was abandoned before any player logged in, to take a newer build.

## `repair.yaml` on one machine

The only run, of b12d37e on a quiet machine, **fails** 23 limits; all 14 invariants held. [Its record](safety-cost.md) is a summary, since
the logs were not kept.

- Redundancy took 111.7 s (45), and was not restored after the outage (30), whose phase transferred 7.5 GB (1.5). 3.6% of edits failed.
- Edits failed from the warm-up on, before any fault. The servers used 14.9 of their 16 cores, and the stores 6.5 against 1.8 in `standard.yaml`.
  The first bottleneck is therefore CPU under the load on this world. It was not profiled.
- A store logged a broken chain of writes, and 256 copies were reported damaged, which would explain a transfer of a whole copy.
  Whether the truncated file or the later kill caused that is unknown. The latter would be a defect.

The runs with three stores on separate machines also missed limits: 51 s for the wiped store, and the latencies.

A lost machine's rebuild was tested only in the planner.

## Filling and wiping a store

A whole cluster with 16 partitions ran on one otherwise idle virtual machine of 8 cores. After 8 s of small edits, a plug-in stored 400
values of 50 KB a second for 121 s. One store of about 5 GB was then wiped, and started 5 s into 45 s of 500 small edits/s. Every edit was
saved. Machine A wrote 185 to 366 MB/s with `dd`, and B 943 to 1,500, so the first pair of runs was repeated with the machines exchanged.
The last run on each machine added latencies per second.

| Machine, build | Fill: p50, p99, ms | Logged write stops, all stores | Copies | Until replicated | Rebuild: p50, p99, ms |
|---|---|---|---|---|---|
| A, c33b0fc | 421, 7,767 | 14 | 26 | 130 s | 27, 416 |
| A, 29e54df | 28, 4,260 | 2 | 16 | 43 s | 22, 2,373 |
| A, 29e54df | 58, 3,571 | 0 | 16 | 51 s | 30, 829 |
| B, c33b0fc | 16, 2,763 | 14 | 30 | 143 s | 13, 80 |
| B, 29e54df | 14, 4,188 | 14 | 16 | 34 s | 14, 2,525 |
| B, 29e54df | 14, 918 | 0 | 16 | 33 s | 13, 999 |

- The release repeated copies, and finished only after the edits had ended. After each new rebuild, `world compare` had no finding.
- **The fill's tail is not shown to be better.** The write stops waited for a flush. The runs without any had their longest delays in the
  first 15 and 35 s, when a backlog formed and drained. The slower machine then had delays of up to 1.1 s about every 8 s, the period of
  its bursts of 1 GB/s of disk writes in the run before.
- **The rebuild's tail is worse than the release's.** On A it came as the copies ended and their comparisons began; on B, in the
  seconds after the store's start. The cause was not isolated. All nodes shared the cores and the disk, which they did not in `repair.yaml`.

## Review of `CopyRateTest`

Its delay bound rose from 15 to 60 ms and its window from 4 to 32 MiB with the target delay. The window is that of 16 pages of 2 MiB. A
separate port of the controller and the link gave these results, at the capacity of 100 MiB/s. The test requires 70% and under 60 ms.

| Controller | Share of capacity | Mean delay | Test |
|---|---|---|---|
| Unchanged | 86% | 37 ms | Passes |
| No decrease; a decrease of 5% | 100%; 99% | 320; 166 ms | Fails |
| A decrease of 80%; no increase | 67%; 64% | 19; 0 ms | Fails |
| A constant increase | 90% | 73 ms | Fails |
| A target of 80 ms | 90% | 68 ms | Fails |
| A target of 60 ms | 90% | 59 ms | Passes |
| No decrease, with the old window | 100% | 40 ms | Passes, so the larger window is necessary |

## Why the one-machine run fails before any fault

The scenario without its faults was sampled once at 70a1084, beside other work, while 12,000 players logged in. The run was then stopped.
On one store, the four view threads used 1.8 cores, the collector 1.0, the event loop 0.5 and the two state threads 0.5. Stack samples
showed the loading threads in RocksDB's `multiGet`, reading table files. No compaction had run.

`ResourceLoad` reads and decodes a chunk's custom data with its state, also for a viewer, who needs only the blocks. With
`stored_as: edited` that is about 20 KB for each chunk in each view, where generated padding was never read. Loading custom data only
when a delta or a worker needs it is the next thing to try. It is not built, so this cause is likely but not proven.

The long outage's misses may only follow from that. The first rebuild took 112 s in a phase of 55, so the truncation, which awaits the
repair, probably fell into the long outage's phase, together with the 7.5 GB that it caused. The logs that would confirm this are gone.

## Tests

| Row | Test |
|---|---|
| E6 | `CatchUpTest.logKeepsRecordsOfCopiesInProgress`, `copyThatOutlastsLogRetentionIsNotRepeated` |
| E7 | `CatchUpTest.returningStoreTransfersOnlyMissedRecords`, `missingBlockForcesCopyOnlyIfEveryPeerLacksOne`, `replayResumesAfterCrashes` |
| Prefetch | `AuditPageReaderTest` |
| Sorted files, rate, spread | `RocksRebuildTest`, `CopyRateTest`, `MovePlannerTest` |
