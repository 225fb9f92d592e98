# store-28: One unconfirmed record made a partition's whole trail unreadable

Found by the independent, model-run tester `x2`, as a regression of [store-17](store-17.md). A store caught up from one peer while the third
was down. `audit` and `undo` then failed, even for an edit that both running stores had from the log.

**Cause.** A store refused every query that overlapped a pending range, and a selection by time starts at position 0.

**Fix.** It omits pending records, as it does disputed ones, and the result says up to where it is incomplete.

**Second fix.** `backup follow` still waited for the third store if it needed a pending record. Only one independent copy of that record is
available, so it cannot be saved without risking store-17 again. The resources do have a majority: a store that catches up applies the records to
its own rows, so a wrong record makes the two copies differ. A store now answers `UnconfirmedRecords`, and a majority read that gets this answer
while another store is unavailable fails at once, with an exception of its own. `ContinuousBackup` then starts a full backup, continues from it, and
fills the gap once the records are confirmed.

**Rejected.** The commit log cannot be the second copy: it drops the records that the third store had flushed before it failed.

**Cost.** One extra full backup, during which no changes are saved. The moments in the gap cannot be restored until the third store returns or is replaced.
If the second store was rebuilt instead of catching up, the resources too have one source, as in any full backup of that state; see the limits of
[comparison.md](../../docs/comparison.md#limits). The store's admin protocol has a new version.

**Tests.** `MajorityAuditTest.scansLaterRecordsWhileFetchedOnesWaitForAPeer` failed before the first fix, and
`ContinuousBackupTest.continuesFromNewFullBackupWhileChangesAreUnconfirmed` fails without the second.
`MajorityAuditTest.reportsUnconfirmedChangesAndServesLaterOnesWhileAPeerIsDown` covers the stores' side. It replaces an expected failure that demanded the
pending records themselves, which no reader can tell from the wrong ones that `reportsRecordAsMissingIfItsTwoSourcesDiffer` requires it to refuse.
