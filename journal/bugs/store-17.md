# store-17: A rebuild gave a wrong audit record a majority

Found by a model that reviewed the fix of store-4.

**Symptom.** One store had an altered audit record with valid checksums. A second store was wiped and copied the partition from it.
`audit` and the continuous backup then returned the altered record.

**Cause.** A rebuild, a catch-up from a peer's trail and the repair of a damaged audit block each take records from one peer.
The result voted like an independent copy.

**Fix.** Each of the three writes a pending range, `AuditStatus`, together with the records. The store refuses to vote on a pending range.
`AuditConfirmer` compares its hashes with all peers. A record is confirmed if two confirmed copies have it, or all peers do and none
has disputed it, which covers the rebuild of two copies from the only survivor. Any other record is disputed: the store reports it as
missing, and compares it again with a growing delay.

The former expected failure demanded the right record in this case. That cannot be had: the wiped store's record is gone, and of the two that
remain each has valid checksums, so a run in which the source is wrong looks like one in which the third store is. Reads now report
that position as missing, as they do for any record that only one copy has.

**Cost.**

- While a rebuilt store waits for a peer that is down, `audit` and `undo` [lack the copied range](store-28.md). They used to trust the source.
- If the store that was not the source has the wrong record, the record is now missing; the rebuild used to outvote it by chance.
- After a rebuild, the trail reaches back only as far as that of both peers.
- Both peers read the fetched range once more, and send about 12 bytes a record. `fully replicated` waits for that.
- The peer and admin protocols have new versions. The status is a new, versioned row.
- As for rows, a wrong record still spreads if both other copies are replaced before either has met an independent one.

**Tests.** `MajorityAuditTest.reportsRecordAsMissingIfItsTwoSourcesDiffer` (18 cases) and `secondRebuildConfirmsNoDisputedRecord` fail without
the fix. `fetchedRecordsVoteOnceConfirmed` and `twoRebuiltCopiesKeepTrailOfOnlySource` show that confirmed records vote.
