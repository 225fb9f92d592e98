# undo-40: a temporary omission in a later scan made a partial reversal final

`UndoFaultTest.revertsEveryEditWhileAllWallClocksStep` failed for seeds 2 and 26 of 40. The first guess, a change of the pauses, was wrong: the same seeds
failed before it. Clocks were not the cause either.

With seed 2, the third command found all 841 edits. Its scan for later changes then ran while stores could not confirm their records, and
omitted all four partitions up to position 895. It took that for retention, skipped 197 edits as `NOT_RECORDED`, and reverted older ones out of order.
128 edits could never be reverted. This is the fault of [undo-28](undo-28.md), whose check covered only the scans that find edits.

The scans of later changes, of transfers and of the journal are now `CheckedScan`s too, so the command fails and can be repeated. Such a scan may read millions of
machine steps, so `CheckedScan` stores ranges of versions instead of one entry for each delta.

Seed 26 still failed after that, and passed after an unrelated change of the schedule, so it was examined at the older commit. The check took an omission for permanent
whenever all stores answered. But a returned store answers before it has confirmed what it fetched, and the command went on with 1,650 of 1,837 edits.
An omission now counts as temporary also if no copy has deleted it, or if every copy has an omitted delta. Records that stay disputed although no copy
lacks them therefore make an undo of their range fail, which is safer than a partial reversal.

Tests: `UndoCoverageTest.revertsNothingWhileAReturnedStoreConfirmsRecords`, which cuts the link between two stores to delay the confirmation, and
`UndoCoverageTest.finishesAfterOneScanOmitsUnconfirmedRecords`. Its first version left the store down, and passed without the fix, because the next
checked scan then failed. The store must return after one scan. The bug was shown in the simulator only.

`revertsNothingBeforeUnconfirmedRecordsThatPrecedeADeletion` covers the second gap of undo-28. It returns 4 of 10 items if `CheckedScan` ignores the omitted deltas that a copy still has.
