# `Incomplete` was missing or wrong

Found by the independent, model-run testers `backup` and `undo`. A restored world reported complete results for times before its
restore. After retention, a complete range was `Incomplete`.

**Cause.** A scan did not know where a restored trail starts. It dated deleted records by the next record of the same partition, which
is late if that is idle.

**Fix.** Everything before the generation's first position counts as missing. A range is complete if any partition has a record between
the missing ones and the range's start.

**Cost.** A scan that meets deleted records reads up to one more page per partition.

**Test.** `UndoCoverageTest.rangeBeforeTheRestoreOfAWorldIsIncomplete` and `rangeAfterTheDeletedRecordsOfAnIdlePartitionIsComplete`.
