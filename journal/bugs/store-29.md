# store-29: The replacement of a healthy store lost audit records that one copy had wrong

Found by the independent, model-run tester `x2`, as a remainder of [store-17](store-17.md).

**Symptom.** One store had altered audit records with valid checksums, and reads outvoted it. After `cluster add` and `cluster remove` of
another, healthy store, `audit` and `undo` listed 7 of 16 edits, and `backup follow` reported a gap. No wrong record was returned.

**Cause.** The new store copied some partitions from the wrong one. `AuditConfirmer` marked the records as disputed, but never fetched the
version on which the two other peers agreed. The move finished regardless, and removed one of the two correct copies.

**Fix.**

- If two confirmed copies agree on a record that an unconfirmed range lacks or has differently, `AuditCorrector` fetches it from one of them and
  rewrites its block. The page is then compared again. Cached snapshots are released, because they hold the old record.
- A joining copy reports itself as unverified to the log, so that its move cannot finish, until it has no pending record and that status is
  durable. A disputed record delays nothing. Nor does a pending one, once the comparison has made no progress for 30 s or a peer has been down for as long.
- `AuditRepairer` checks a gap again in its write, because the corrector also fills gaps.

**Failed attempt.** The first version let the move finish as soon as one request to a peer had failed. A brief outage then reopened the bug.

**Cost.** A move also waits for the comparison of its audit trail. The replacement of a lost store waits up to 30 s more if the two other trails differ.

**Limits.** The record is still reported as missing if one copy is wrong and another is down or lags for over 30 s during the move, as after the loss
of a second copy. The timeout keeps a lost store from blocking its own replacement. The source's own record is not repaired, and neither is a block of format 1.

**Tests.** In `MajorityAuditTest`, `moveKeepsRecordsThatItsSourceHasWrong` (4 cases) fails without the correction, without the delay, and without the
release of snapshots. `moveKeepsRecordsIfTheDecidingStoreRestarts` fails without either of the first two. The `moveFinishes...` tests show that neither a
permanent dispute nor a stopped or lagging store blocks a move. `repairWritesNoBlockThatOverlapsAConcurrentCorrection` fails without the check in `AuditRepairer`. The tester's script now lists 16 of 16 edits.
