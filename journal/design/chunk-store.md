# Chunk store

The goals for one store: apply 800,000 deltas/s, serve 50,000 uncached snapshots/s, and never stall the event loop for a
flush. Alternatives without figures were rejected by reasoning, and were not built.

## Flushing 100,000 dirty resources

A flush must hold the rows of exactly one log position, and a marker needs that for all partitions at once.

- Encoding everything in one step would stall the loop for an estimated 200 ms.
- Encoding one partition per step spreads a periodic flush, but at a marker the other partitions would wait as long.
- Chosen: a checkpoint takes only the list of dirty entries. They are encoded in slices of 512, and an entry that is about
  to change is encoded first. The RocksDB snapshot taken after the write is the marker's state. Peer copies and audit
  queries use the same mechanism.

On a cache miss, the partition's records wait in a queue while their loads overlap. Queueing deltas on the missing entry
would avoid that wait, but under constant misses there would be no instant at which a checkpoint is complete.

## Snapshots and deltas on one connection

A second connection for snapshots would make the gateway buffer deltas for every pending subscription. With one ordered
stream, a subscription starts in the step that encodes its snapshot, so a delta cannot overtake it. The socket's own flow
control would let megabytes of snapshots queue ahead of a delta, so snapshots have a window of 768 KiB: 4.6 ms at 170 MB/s.
Loads that have already started can add about as much again.

## Padding is not replicated state

If `chunk_bytes` padding were ordinary custom data, generation would change resources without a lease or a version, at a
different position on each copy. Sending it through the log would cost the size of the world. It is a generated row
instead, which is read from disk and added to each reply to a worker.

## What RocksDB does

- **`multiGetAsList` hides corruption.** With one bit flipped in a data block, rocksdbjni 11.8.1 returned `[null]`, while
  `get` threw "block checksum mismatch". A damaged chest would have read as never written. Every null is now confirmed with
  `get`; `RocksRecoveryTest.damagedRowIsAnErrorAndNotAbsent` covers it.
- The first form of that test damaged a file of an open database and saw no error, presumably because ingestion had put the
  block in the cache. It now reopens the database.
- With `write` made to return ENOSPC by a preloaded library, writes failed and reads continued. Writes succeeded about 2 s
  after the fault ended, without a reopen, and all 8 acknowledged rows survived one. A really full volume was not tested.
- All 256 ingested files of a generated world went to level 6, and none was compacted.

## Throughput

`ChunkStoreBenchmark` runs one store with a 2 GiB heap and G1, a synthetic feed on 120,000 resources with skew, and four
gateway clients over TLS. The machine was shared (load 30 to 95 on 32 cores), so all figures are rough.

The profile at the peak is dominated by first accesses to an entry and its resource, which suggests cache and TLB misses.
The first guess was that relinking the LRU list caused many of them. It was mostly wrong. Three alternating runs, in
deltas/s, without subscribers:

| Variant | Run 1 | Run 2 | Run 3 | Own gain |
|---|---|---|---|---|
| LRU list | 404,000 | 445,000 | 464,000 | |
| Second-chance eviction (kept) | 424,000 | 459,000 | 489,000 | 3-5% |
| The same with `-XX:+UseTransparentHugePages` | 615,000 | 667,000 | 565,000 | 16-45% |

The goal of 800,000 is not met. Untried: a flatter layout of containers, and applying partitions on several threads.

At 90,000 deltas/s the process, load generator included, used 0.7-0.95 cores once warm. The p99 from a feed message to its
application was 3-7 ms in most runs and 15 ms in the worst.

One run of the LRU variant on 8 cores gave the other figures. Generation: 12,100 chunks/s, using 3.7 cores. Snapshots of
409,600 chunks, mostly outside the heap cache but in the page cache: 27,000/s in the first pass, then 80,000/s twice. Reads
from the device itself were not measured.
