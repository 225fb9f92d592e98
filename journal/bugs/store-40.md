# store-40: adding a store does not relieve a full one

**Open.** **Found by** an independent, model-run tester. After `cluster add`, a full store kept the files of the 8 partitions that the new store had taken over.
With all three stores full, the new ones copied no partition.

**Cause.** `PartitionRemover` queues its deletion behind the write that fails, and a range deletion frees nothing without a compaction.
A copy for a peer starts from a checkpoint, which is a write too.

Not tried: a reserve file that the first failed write releases, deleting whole table files outside the queue, and serving a copy from the last flushed position.

**Tests.** `RecoveryTest.fullStoreDeletesCopiesThatOthersHaveTakenOver` and `newStoreCopiesPartitionsFromFullStores` are expected failures.
