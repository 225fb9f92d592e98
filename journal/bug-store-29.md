# store-29: The replacement of a healthy store lost audit records that one copy had wrong

Found by the independent, model-run tester `x2`, as a remainder of [store-17](bug-store-17.md). Open.

**Symptom.** One store had altered audit records with valid checksums, and reads outvoted it. After `cluster add` and `cluster remove` of
another, healthy store, `audit` and `undo` listed 7 of 16 edits, and `backup follow` reported a gap. No wrong record was returned.

**Cause.** The new store copied some partitions from the wrong one. `AuditConfirmer` marked the records as disputed, but never fetched the
version on which the two other peers agreed. The move finished regardless, and removed one of the two correct copies.

**Test.** `MajorityAuditTest.moveKeepsRecordsThatItsSourceHasWrong` is an expected failure.
