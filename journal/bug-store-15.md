# store-15: Two damaged copies need an operator (open)

Found by the [store review](store-review.md).

**Symptom.** A flipped bit in the index of a new table file damages all partitions of a store. With that on two stores, the
intact third copy repairs neither. Players of a stopped partition saw retries, not the reason.

**Cause.** A damaged copy is deleted only after two peers have confirmed theirs. The gateway did not know of stops.

**Fix.** Only the last part is fixed: the gateway disconnects those players with the reason. Repairing from one unconfirmed
copy would delete the only rows that could contradict it, and was not attempted.

**Cost.** Players whose record is in a stopped partition lose their view too.

**Tests.** `ForkTest.tellsPlayerOfStoppedPartitionTheReason`; `ComparisonTest.repairsTwoDamagedCopiesFromIntactOne` is an
expected failure.
