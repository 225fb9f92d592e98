# store-20: One altered header row stopped the commit log

Found by the independent, model-run tester `w1`, who set one bit of a partition's position through RocksDB's API. The log replicas exited
with `a chunk store is ahead of the commit log`.

**Cause.** The log must believe a single store, which may be the only witness of a rollback. The store trusted its header row as RocksDB returned it.

**Fix.** The row carries its own checksum. A mismatch marks the copy as damaged, and it is fetched again from its peers.

**Rejected.** The `log-witness` file cannot confirm the position, since it is written up to 500 ms after the rows and may be lost.

**Limit.** A header that 0.2.0 wrote gains its checksum at the partition's next checkpoint.

**Test.** `RecoveryTest.replacesACopyWhoseHeaderHasAnAlteredPosition`. Before the fix, the store subscribed at the altered position.
