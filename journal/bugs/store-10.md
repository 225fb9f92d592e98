# store-10: Edits of large chunks exhausted the heap during write errors

Found by the model-run tester `stores`.

**Symptom.** A store exited with `OutOfMemoryError` while its writes failed.

**Cause.** Every queued delta pinned its resource but counted as 1 KiB, and pausing the feed did not stop the records that
had arrived. Custom data that was loaded into an unflushed chunk was not counted at all.

**Fix.** Queued records only prefetch into the evictable cache, and the next record of a partition pins. No record is applied
while unflushed changes fill three quarters of the cache. Loads into unflushed chunks count, and wait for a flush beyond the
cache's size.

**Cost.** A prefetched resource can be evicted and read twice. The resources of one record must still fit the heap. The
earlier flushes showed that a case of `CatchUpTest` relied on two peers ending their audit blocks at similar positions; it
now removes the same record from both.

**Tests.** `MemoryBoundTest.queuedEditsPinNoChunksDuringWriteErrors`, `customDataOfUnflushedChunksCountsForEdits`,
`customDataOfUnflushedChunksCountsForReads`.
