# hang-23: A store does not catch up under continuous edits of several megabytes

Found by a model that investigated [store-22](store-22.md), and reproduced in the simulator and on real processes.

**Symptom.** Players overwrote 3 MiB of chunks in 12 partitions as fast as they could, and a store was down for 3 s. The log dropped its records. The store
replayed about 7 records a second from its peers while 8.5 arrived, and did not serve those partitions after 90 s. The machine had 32 cores and a load average of about 170.
No edit is lost, status shows the missing copies, and the store catches up once such edits pause.

**Cause.** The feed keeps changed chunks in the cache, and a flush combines many records. A replay has a sixty-fourth of the cache. A record whose chunk exceeds
that is read, applied and written alone, and only one partition at a time does so ([store-9](store-9.md)). A disk that keeps up with the feed can thus be too slow for a replay.

**Fix.** The partition whose turn it is keeps it until its next write, and may hold the resources of one record plus an eighth of the cache's size. So it reads
and writes a large chunk once for many records, like the feed. The replays' bound rises from a quarter of the cache's size to three eighths.

**Rejected.** Dividing the replays' memory among the active ones would add a third with 12 partitions, which holds no such record. Several such records at once
would undo the bound that keeps a replay from exhausting the heap.

**Limit.** Edits are not slowed for a replay, so it must still be faster than they arrive. The run on real processes was not repeated.

**Test.** `MemoryBoundTest.replayOvertakesContinuousLargeEdits`, which failed before. It first shows that the same disk keeps up with the feed.
