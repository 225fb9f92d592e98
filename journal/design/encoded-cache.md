# Keeping a store's resources encoded

## Problem

Under `dense.yaml` the three stores used 4.6 of 16 cores, and the aim was 2. **It is missed: they now use 2.8.** Each store applies 155,000 deltas a second.
Profiles showed three causes:

- A cached chunk was about 30 objects. A delta followed five to ten references, and each collection marked all of them.
- Unchanged terrain counted as unflushed memory, because it was pinned with its chunk. That memory sat at the limit of half the cache, so partitions flushed early.
- The full cache evicted whole entries, so the feed had to load states again to make room for terrain.

## Options

| Option | Outcome |
|---|---|
| Keep deltas opaque, and validate them when they are applied | Rejected on paper. A delta that does not fit would be found up to a flush later, possibly inside a read. |
| Patch the encoded state in place | Rejected on paper. It would repeat the logic of every mutation, for every stored form of a state. |
| Flush only the audit trail, and rows rarely | Rejected on paper. The state's durability would depend on records that may expire or be damaged. |
| **Keep the state encoded, with a summary of what the validator checks, and append each delta's mutations** | Chosen |

The summary is the version, the last sequence number and each container's size. It only accepts: a delta that it does not accept takes the decoded path, where
`DeltaValidator` decides as before. So a wrong copy is found at the same delta, and decoding cannot fail. A mutation that `DeltaOutline` does not list takes that path too.

## What each change gained

`SteadyCostBenchmark` runs one store with a heap of 1,800 MiB on 142,000 synthetic deltas a second, with subscribers and without reads. The figures are millicores over
40 s, after 40 s of warm-up. Variants in one group ran side by side on six CPUs of a busy virtual machine. Steal time was not recorded.

| Group | Variant | Event loop | Collector | All threads | Cache, MB |
|---|---|--:|--:|--:|--:|
| 1 | Before | 442 | 229 | 809 | 430 |
| 1 | Only the machine index in arrays | 440 | 206 | 784 | 430 |
| 1 | Only direct codecs and sorted block changes | 408 | 157 | 700 | 369 |
| 1 | Both, with the encoded cache, outlines and subscriber flags | 318 | 44 | 501 | 135 |
| 2 | Before | 440 | 223 | 799 | 430 |
| 2 | A first encoded cache: four objects, whole deltas, derived codecs | 430 | 156 | 724 | 165 |
| 3 | The last variant of group 1 | 320 | 54 | 526 | 135 |
| 3 | With prefetches of entries and audit blocks (kept, but within the noise) | 312 | 43 | 494 | 135 |
| 4, 5 | That variant | 315, 318 | 47, 52 | 509, 512 | 129, 135 |
| 4, 5 | Small resources append for up to eight flushes (reverted) | 266, 285 | 51, 49 | 488, 506 | 200, 201 |

- **Wrong guess: that cache misses were the whole cost.** The first encoded cache saved the loop nothing. The feed fell by 85 millicores and checkpoints rose as much, since each
  delta was now decoded twice, at 200 ns each time, and each flush decoded a state as well. The gain came with `DeltaOutline`, and with storing only the mutations.
- Appending moved the work to RocksDB, whose flushes and compactions rose from 60 to 87 millicores. The commit "Append the deltas of small resources at a flush" has the code.
- Single lookups instead of `multiGet` alternated each second in the run below: 249 against 275 millicores in all stores.
- The accounting and eviction of terrain were not measured alone. That benchmark reads no terrain.

## On a whole cluster

`dense.yaml`, shortened to 90 s of warm-up and 40 s measured, on an idle machine with 32 cores. **One run each, and neither passes.** All invariants held, and steal time was at most 0.01 cores.

| | fdf7c0ac | With these changes |
|---|--:|--:|
| Stores, cores | 4.56 | 2.82 |
| Of those: event loops; collectors; loads for the feed | 1.99; 1.23; 0.10 | 1.46; 0.32; under 0.02 |
| Unflushed memory per store, MB | 494 | 149 |
| Mean collection, ms | 717 | 264 |
| Disk bytes per edit, all nodes | 1,808 | 1,539 |
| `ack` p50; failed edits | 5,693 ms; 5.2% | 54 ms; 0.014% |

The second run was profiled for 20 s of its warm-up. Floors are estimates, for 463,000 deltas, 13,000 reads and 8,000 snapshots a second.

| Purpose | Cores | Floor | Basis of the floor |
|---|--:|--:|---|
| Reads, snapshots and digests | 0.90 | 0.2 | 12,000 reads of 5 KB from the page cache, and a hash for each answer. RocksDB's lookups take 0.53. |
| Applying the feed | 0.49 | 0.16 | Per delta: 100 ns of parsing, three overlapped misses and a copy |
| Checkpoints and RocksDB's writes | 0.41 | 0.25 | 33 MB/s checksummed and compressed, and 3 µs per row |
| Collector | 0.33 | 0.1 | A live heap without cached terrain |
| Audit trail; forwarding to views | 0.09; 0.07 | 0.04; 0.05 | One cache miss and a copy each |
| Links; the rest | 0.24; 0.20 | 0.2; 0 | |

The log's state machine and feed took 0.22 and 0.04 cores in three replicas, or 0.56 µs per delta and replica. They were not changed. Neither were the number and size of deltas:
a block edit changes its player's inventory and sequence number, so it needs the second delta.

## Repair

`repair.yaml` ran once with these changes, through its first fault. **It still fails:** the wiped store took 51 s (limit 45), and the worst p99 was 222 ms during the rebuild and 378 ms before it (100).
The process took 5 s to start, and its copies ended from 10 to 52 s after the fault. The servers used 15 of 16 cores. Hashing for the comparisons took 1.2 to 2.0, and reading and writing pages 0.4 to 0.7.

## Votes from remembered checksums

A profile of a quarter of `dense.yaml` was flat: the feed 19% of the stores' time, RocksDB's lookups and their threads 18%, checkpoints 16%, links 15%, and the collector 7%.
The second copy of a read loaded terrain only to hash it, so `TerrainChecksums` now remembers those checksums in one array.

In a thirty-second of that scenario, with a cache in proportion, it avoided 14% of all terrain loads over the run, and 27% in its last 100 s. That would be 3 to 4% of the stores' time.
**The gain in CPU time was not shown:** the one run after the change lost 4.5 cores to steal, and used 1.09 cores against 1.03. A chunk's first read gains nothing, so neither do explorers of a large world.
A digest stored beside each terrain row would help those too, but it is still a lookup, and five writers would have to maintain it.

## What to try next

1. Give terrain its own small budget. It fills the cache, although over half of the reads and snapshots still go to RocksDB.
2. Hash a new copy while its pages arrive.

## Tests

| Behaviour | Test |
|---|---|
| Outlines, direct readers and states equal the derived codecs, also on malformed input | `DirectEncodingTest` |
| An entry appends only deltas that fit, and decodes to a plain model | `EncodedStateTest.entryAppendsOnlyDeltasThatFitAndDecodesToModel` |
| Reads, views and rows match the model across crashes, slow disks and small caches | `readsViewsAndRowsMatchModelAcrossCrashes`; it fails if a decoding forgets the deltas that a flush must append |
| Compacted terrain is not dropped before it is written | `fullCacheKeepsCompactedTerrainUntilItIsWritten`; it fails without that guard, which the property above missed |
