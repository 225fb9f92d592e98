# Exceptions of the stores

The documents of 0.2.0 made 44 exceptions to their promises, which a model-run tester numbered. Each was checked against
the code for a wrong result, a loss or a leak under default settings. This file has X10 to X16 and X41.

| Id | Exception | Verdict |
|---|---|---|
| X10 | With two of a partition's stores down, its edits are blocked once the retention budget is used. | No wrong result or loss. A majority has failed, and the log must keep each record until two copies have it. |
| X11 | A wrong row is served for up to a day, and can fork the partition. | Fixed with [store-4](../bugs/store-4.md), `WrongRowTest` and `MajorityReadTest`. Worlds of two stores: [store-21](../bugs/store-21.md). |
| X12 | Two copies with the same wrong row outvote the third. | No fix is possible. Three copies cannot tell that from one wrong copy. |
| X12 | Copies of a wrong copy are never detected. | No fix is possible once both independent copies are lost. A planned replacement compares first, and keeps the old copy until then. One case has an alternative: a copy that is rebuilt while the third store is down votes beside its source. That needs a fault on each of the three stores. Denying it the vote would make the partition unreadable after two ordinary faults, so it stays. |
| X12 | The audit trail is not compared. | Wrong records are outvoted since store-4, and no longer spread since [store-17](../bugs/store-17.md). No routine comparison repairs one. If a second copy of that record is then lost, reads report it as missing. |
| X12 | Generated terrain is not compared. | No wrong result. Each read and view hashes the terrain, so a wrong row is outvoted. A rebuild computes terrain and copies none. A compaction on top of it yields edited terrain, which is compared. The row itself stays until another `world generate`, and its chunk is unavailable while a second store is down. |
| X13 | A forked partition, or one with a single intact copy, needs an operator. | No wrong result or loss: nothing is deleted, and both need faults in two of three copies. The second is store-15, which stays open; see below. |
| X13 | While a partition is stopped, its players cannot log in, and censuses and backups fail. | No wrong result. A census or backup without that partition would be one. Players get the reason since [store-15](../bugs/store-15.md). |
| X14 | `world choose-branch` can duplicate or lose items. | No fork forms from one wrong copy since store-4. After a fork no choice keeps every promise. Both branches have saved edits of one version, so one must be dropped. Keeping its effects in other partitions breaks atomicity and conservation; reverting them drops further saved edits, and all that were built on those. A command for that reversal could be written, but would only choose the other loss. Choosing the only intact copy discards nothing. The wrong answers after a choice are fixed with [store-1](../bugs/store-1.md) to [store-3](../bugs/store-3.md) and [store-23](../bugs/store-23.md). |
| X15 | A client can keep discarded blocks. | Fixed with [store-5](../bugs/store-5.md) and [client-9](../bugs/client-9.md), `DiscardedBranchViewTest`. |
| X16 | One missing or unreadable table file damages all of a store's partitions. | A damaged index is fixed with store-15. A missing file is no wrong result or loss: the store serves nothing of it, and fetches the differing rows without an operator. The file's rows are gone, so the store cannot know which partitions had any. |
| X16 | `fully replicated` does not wait for the scrub. | Fixed with [store-14](../bugs/store-14.md), `ScrubTest`. |
| X41 | The audit size limit needs 1 MiB per partition. | No wrong result. The default is a tenth of the volume. Below that size, files can exceed the limit; no record is lost. |
| X41 | Machine steps expire sooner than players' records. | No wrong result. Each read reports the position up to which either kind is deleted, and `undo` then reports `Incomplete` ([undo-10](../bugs/undo-10.md)). |

## The argument of store-15

[That entry](../bugs/store-15.md) argues that an automatic repair of two damaged copies is unsafe, because the third may have a wrong row.
The two runs are indeed indistinguishable, but this does not show that no fix is possible:

- The bad run has a fault on each of the three stores.
- The stores accept the same risk when two disks are empty: both copy the third, and all three then count as verified.
- The operator usually knows no more than the stores, and the runbook says to choose the intact copy.

The stop is a policy. It keeps the promise that a damaged copy's rows stay until two other stores have verified theirs, and those rows are
the only remaining evidence against the third copy. An automatic repair would have to move them aside first, which is possible and not written. Until then
the cost is an outage after two simultaneous faults, without a wrong result or a loss, so store-15 stays open.

## Other suspicions

| Suspicion | Result |
|---|---|
| A new copy counts for log truncation after matching only its source. | True, and intended while the third store is down. Both copies have the dropped records on disk. It is the second row of X12. |
| A malformed terrain section passes reads. | Not since store-4: `MajorityReadTest.readsNoTerrainWithMalformedSection`. |
| A bulk load leaves a worker's cached chunk stale. | Only its padding, which exists for benchmarks and has no version. No block, item or version changes. |
