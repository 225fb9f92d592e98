# store-15: One damaged table index damaged every partition

Found by the [store review](../design/store-review.md).

**Symptom.** A flipped bit in the index of a new table file damaged all partitions of a store. With that on two stores, the
intact third copy repaired neither. Players of a stopped partition saw retries, not the reason.

**Cause.** A flushed file spans all partitions, and RocksDB reads none of its blocks without the index and the footer, of which
there was one copy. The gateway did not know of stops.

**Fix.** `TableIndexCopies` copies all that follows a file's data blocks before the file enters the manifest. A repair first joins
the data blocks with that copy, and uses the result only if every checksum matches. No partition is then damaged, on any number of
stores. The gateway disconnects the players of a stopped partition with the reason.

**Still open.** A missing file, or damage in both its data and its index, still damages its whole key range. Files of earlier
releases have no copy until a compaction replaces them. Two copies that have really lost rows still need an operator.

That last step has no automatic form without a risk, although [a review](../design/exceptions-stores.md#the-argument-of-store-15) found that this is a policy and no impossibility. Take two runs in which stores B and C lose rows. In the first, A is right. In the
second, A has an old row with valid checksums, and the right one was among the lost rows. No surviving store holds a second opinion
on that row, and its edit may have left the log and the audit trail. So an automatic rule does the same in both runs. If it copies
A, the second run ends with three equal copies that confirm the old row to every read and comparison, and the repair has
overwritten what remained of B and C. Only an operator can weigh that against a backup.

**Cost.** One more small file for each table file, written without an fsync. Players whose record is in a stopped partition lose
their view too.

**Tests.** `TableSalvageTest.losesNoPartitionAfterBitFlipBehindDataBlocks` lost all 8 partitions at each of 6 offsets before the
fix. `rejectsIndexCopyOfAnotherFileWithEqualLayout` shows that a copy validates no foreign data blocks.
`ForkTest.tellsPlayerOfStoppedPartitionTheReason`. `ComparisonTest.repairsTwoDamagedCopiesFromIntactOne` remains an expected failure.
