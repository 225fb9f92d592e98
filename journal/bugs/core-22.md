# core-22: Concurrent large edits exhausted small heaps

Found by the independent, model-run tester `u1`. Eight players each overwrote 2.1 MB of block data in 3 chunks, 6 times. With
heaps of 128 or 218 MiB, log replicas and workers ran out of memory, and a log replica did so again at each start.

**Cause.** Heap dumps showed four.

- Huge pages raise Shenandoah's regions from 256 KiB to 2 MiB, so an array of 2.1 MB occupied 4 MiB. Heaps of 128 MiB were full
  with about 80 MiB of objects.
- Encoding buffers copied each batch and never shrank: 12 MiB in the write-ahead log, 20 MiB in a worker, 4 MiB in the transport.
- A replica held a restored snapshot twice, as parts and as pages, 36 MiB each, and then received another. That was the crash loop.
- Every limit was checked after a batch had arrived, and without its size. A leader held 36 MiB of entries and 54 MiB in snapshots.

**Fix.**

- Heaps below 512 MiB use no huge pages.
- A gathering `ByteWriter` references large arrays, and releases a grown buffer.
- Restored pages are ranges of their snapshot parts.
- A batch above 2 MiB stays on its worker until `BatchPermits` has memory for it. One such batch no longer counts as a slow disk.
- A small worker heap has a smaller default cache, which leaves room for the largest edit.

No disk format or verdict changes.

**Result.** No node ran out of memory in these runs, one each. The other edits expired, except where noted.

| Memory limit | Workers | Players | Saved | Longest edit |
|---|---|---|---|---|
| Minimum | 1, 3 | 8 | 43 and 45 of 48 | 13 s |
| Minimum, with log replicas and a store killed and started | 3, 8 | 8 | 45 and 48 of 48 | 16 s |
| Minimum | 1 | 24 | 75 of 144 | 12 s |
| Minimum | 8 | 16 | 76 of 90 | 3 had no result within the script's 25 s |
| 6, 7 and 12 GiB | 3 | 8 | 48 of 48 | 4 s |

The bound is measured, not proven: a slow follower or store delays a permit by only 2 s, so that it cannot stop a worker's edits.
At most 71 MiB of a log replica's 128 survived a full collection, and 97 MiB of a worker's.

**Cost.** A large batch takes one more round trip, and delays its worker's later batches while it waits. A worker with 128 MiB
caches 16 MiB instead of 42. The speed of small heaps without huge pages was not measured.

**Tests.** `LargeEditsIT` failed with an `OutOfMemoryError` before the fix. `LargeBatchTest`, `BatchWindowTest` and `ByteWriterTest`
cover the new parts.
