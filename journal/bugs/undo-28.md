# undo-28: An undo during a store outage left stolen items with the thief for good

A lead of the independent, model-run tester `t2`. A thief took 10 gold, and stored 6 while one store was down. That store caught up from a peer
after a second one had failed. The undo returned 4 gold, and one after the outage moved the other 6 to the thief's inventory. No item was
created or destroyed.

**Cause.** Since [store-28](store-28.md) a scan omits unconfirmed records, as it does deleted ones. The undo skipped the deposit, could not follow
the items through it, and reverted the theft in part, which is final. [undo-25](undo-25.md) was the same mistake for a stopped partition.

**Fix.** If a search has omitted records at or after the oldest selected edit, the undo asks each copy for the last of them. It fails if one copy does
not answer and no other has deleted that record. An omission before all selected edits changes no order, and is only reported.

**Cost.** The operator must run the command again once the store has returned. That also applies to disputed records while a store is down.

**Limit.** The check missed records that are confirmed between the scan and the check, and those before a later loss in the same partition, until [undo-34](undo-34.md).

**Tests.** `UndoCoverageTest.revertsNothingBeforeUnconfirmedRecords` failed before the fix. `revertsEditsAfterUnconfirmedRecords` and
`revertsEditsBeforeDeletedRecordsWhileAStoreIsDown` show what is not refused.
