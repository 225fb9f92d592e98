# The cost of serving and repairing a stored world

`repair.yaml` failed at `one_machine` size before any fault, and its repairs took 112 s against 45 ([rebuilds](rebuilds.md)).

## Custom data

A quarter of the scenario (3,000 players, 65,536 chunks of 25 KB, store heaps of 1.3 GB) was profiled on a shared machine, one run each.
The figures are samples of 2 ms per second on one store, in the steady phase.

| Threads | 49cfb61 | Custom data on demand, and a filter on write buffers |
|---|--:|--:|
| Garbage collector | 159 | 17 |
| Loads for the feed | 87 | 9 |
| Loads for views | 46 | 8 |
| Loads for workers | 33 | 16 |
| Event loop | 148 | 201 |
| Whole store | 569 | 305 |

The guess had been the views' reads. The feed's were larger: 20 KB for each edited chunk filled the cache, so edits missed it. The
loop's rise is unexplained; the first run was so overloaded that its messages were fewer and larger. The filter was not measured alone.

- The size of the custom data is not in the state row, so a worker's first read of a chunk still reads it, but caches only the size.
  A size in the state row was rejected: it would need a migration of every row.
- The small slices of ccb0876 were suspected. The JNI calls' own cost did not show in the profile, so they stay.

## Repairs

A lost table file from a recent flush or compaction spans every partition, so all 256 copies of a store count as damaged. Their repair
hashes the world five times: twice before the deletion, and three times to verify the new copies.

| Cost | Change |
|---|---|
| Files that are ingested above a range deletion go to level 0, and compaction rewrites them. This was reasoned, not measured. | The old rows stay without a header, and are patched |
| The first patch compared whole pages, so it still transferred every byte | It compares checksums, and fetches the differing rows |
| Hashing took 0.65 cores on each store, and the collector 0.6 more, since every value was copied to the heap | Custom data is read into one buffer, and summarized by two CRCs |
| Merging a chunk's block changes allocated about 70 KB, and scanned all 65,536 block types | Sections are patched as palette indexes |

Rejected without a trial:

- Moving a wholly damaged database to the quarantine, and rebuilding at once. It needs a second copy of the disk, and `choose-branch` could not use it.
- Hashing terrain and block changes unmerged. Healthy copies of a busy chunk compact at different versions, and would be suspected.

## Runs on one machine

Each column is one run of `repair.yaml` at `one_machine` size. **None passes.** The run at 3555b101 had shorter phases and no outage. It and the last run shared the
machine with builds, and were invalid for generator lag. The last met every other limit. Its host took no steal time, against 0.84 cores in the second,
and many commits lie between them, so the gain cannot be attributed.

| | 8c04aaaf | 3555b101 | a70f5ce5 | Limit |
|---|---|---|---|---|
| Failed edits | 0 | 0 | 0 | 0 |
| Wiped store | **49.8 s** | **62.1 s** | 17.9 s | 45 |
| `ack` p99 during its rebuild | **127-132 ms** | **573-667 ms** | 34 ms | 100 |
| Truncated file | 11.7 s | 17.2 s | 5.8 s | 45 |
| Return after 240 s | 27 s | Not run | 13.2 s | 30 |
| Generator lag p99 | Not recorded | **12.1 ms** | **8.1 ms** | 5 |

In the first two, the [cold start's backlog](warm-up.md) lasted into the steady phase. The second had each thread's CPU time sampled:

- In the warm-up, the stores' reads for workers took 1.4 cores, against 0.1 to 0.3 on a generated world. The likely cause is the read of custom data for its size.
- The wiped store's first copy was complete about 16 s after the fault, and the others took 45 s. The servers used 15 of their 16 cores.
- Hashing then took up to 1.6 cores, and the stores' collectors 1.3. Reading pages and writing files took only 0.5.

In a profile of a smaller run, half of the stores' allocation during the rebuild was the two copies of each received page, first as a frame and then as
rows. Hashing was a third, mostly for merging terrain. Decoding rows straight from the frame's buffer is the next thing to try. Also, `readValues`
looks each absent row up twice, because RocksDB's Java `multiGet` does not tell absence from failure.

## Group commit

The wiped store of a quarter of `repair.yaml` completed 13 partitions a second, against 6 at full size, so most of a partition's time did not depend on its size.
A wall-clock profile showed the store's one writing thread 76% busy, and otherwise waiting for the loop. Each ingested file takes five syncs, and a partition about 22 in all.
`CopyWriteBatcher` now ingests the files of all running copies in one call, and writes their rows in one batch. The empty copies of a wiped store are one write too.

Each figure is one run with 65,536 chunks of 25 KB. Other commits lie between the two runs under load, so their latencies cannot be attributed.

| | Before | After |
|---|--:|--:|
| Without players, on busy shared CPUs: first to last copy | 11.1 s | 5.3 s, and 4.6 s with the one write |
| 3,000 players, servers on 6 cores: first to last copy | 19.2 s | 16.4 s |
| The same: until redundancy; worst `ack` p99 | 26.5 s; 308 ms | 21.4 s; 68 ms |

Under that load the servers then used 5.6 of their 6 cores. Of the stores' time, the loops took 25%, compilers 24%, hashing 17%, and reading and writing pages 15%.

**At full size on an idle machine, `repair.yaml` still fails.** In one run each, without the long outage, the worst time to redundancy was 68 s before the group commit and 54 s
with it (e9a86aca; limit 45). The `ack` p99 was 164 and 239 ms (100), nearly all of it between players and gateways, and one edit of the second run failed. The stores used 4.2 and 3.5 cores.
Neither run was profiled. Next, find out whether `CopyRate` or the low-priority threads limit the copy there, and hash a new copy while its pages arrive.

- **Wrong guess: that hashing decoded blocks would be cheaper than merging and recompressing them.** Decoding a chunk's 12 sections takes 170 µs. A merge takes 46 µs
  for one changed section, 11 µs if that was air, and 180 µs for five.
- The faster start of empty stores shifted `ClusterRestartTest`, and showed that a refused read waited out its backoff, of up to 500 ms, although the store had begun to serve.
  A store now sends an empty batch of replies at that moment, and the client asks again at once.
- At full size, before the group commit, the stores ran 183 collections of 384 ms. Received pages are now decoded from one reused array, and a merge copies unchanged
  sections once. Neither was measured.

## A replaced store's vote

In simulator seed 81001692, a copy with a wrong row was the source of a replacement while both other stores were down. The two wrong copies
had one vote, the returning store one, and the replaced store none.

| Option | Outcome |
|---|---|
| Do not replace a store by an unverified copy | Rejected: the permanent loss of two stores would block edits |
| The log assigns the returning store again | Rejected: it cannot know which copy to replace, and a stopped copy completes a move before any comparison |
| Every former copy votes | Rejected: a wrong former copy could stop a partition that otherwise continues |
| A former copy offers its vote once its partition has been stopped | Chosen. It needs no replicated state. |

## Tests

| Outcome | Test |
|---|---|
| The replaced store decides, whether it returns before or after the stop | `ReplacedStoreTest` |
| Views, block edits and workers load no more custom data than they need | `LoadMemoryTest` |
| A patch fixes missing, wrong and surplus rows, and ingests nothing | `RocksRebuildTest.replacesOnlyDifferingRowsOfDamagedCopies` |
| "Fully replicated" waits for verification | `ClusterHealthTest.reportsServingStoreWithUnverifiedCopyAsDefect` |
