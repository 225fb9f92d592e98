# store-33: A wrong audit record was outvoted, but never repaired

**Found by** a model's review of the documented limits.

**Symptom.** One copy's wrong record, with valid checksums, stayed for the whole retention. While a second store was down, searches and `backup follow` failed on it.

**Cause.** `AuditConfirmer` compared only records that a copy had fetched from a peer.

**Fix.** After a routine comparison has matched, it also reads the copy's own records since its last check. A page that two confirmed peers outvote becomes pending,
and the existing correction repairs it. No message or stored format changed.

| Option | Outcome |
|---|---|
| Mark the day's records as pending | Rejected. All three copies would lose their votes at once. |
| Correct confirmed records in place | Rejected. They would vote with one peer's content before the second comparison. |
| Check after every comparison | Rejected. A rebuild would read each trail three more times. |

**Cost.** Each store hashes a day's records three times. The checked position is not stored, so the first check after a restart reads the whole trail.

**Test.** `MajorityAuditTest.routineComparisonRepairsOnlyWrongRecords`.
