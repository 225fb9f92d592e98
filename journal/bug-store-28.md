# store-28: One unconfirmed record made a partition's whole trail unreadable

Found by the independent, model-run tester `x2`, as a regression of [store-17](bug-store-17.md). A store caught up from one peer while the third
was down. `audit` and `undo` then failed, even for an edit that both running stores had from the log.

**Cause.** A store refused every query that overlapped a pending range, and a selection by time starts at position 0.

**Fix.** It omits pending records, as it does disputed ones, and the result says up to where it is incomplete.

**Still open.** `backup follow` still waits if it needs a pending record, of which only one independent copy is available. It would take an omission for a
permanent gap. Its alert fires, and `--start-with-full` continues without that record.

**Test.** `MajorityAuditTest.scansLaterRecordsWhileFetchedOnesWaitForAPeer`, which failed before the fix. `readsChangesWhileFetchedOnesWaitForAPeer` is an expected failure.
