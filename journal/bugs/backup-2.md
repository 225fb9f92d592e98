# backup-2: A full backup saved one store's old row

Found by the independent, model-run tester `repair`.

**Symptom.** With an old chunk row on one store, the full backup verified and `follow` reported success, but the series
could not be restored.

**Cause.** Each page came from one copy. A second copy only counted items, which an old block does not change.

**Fix.** Each page and each count comes from two copies, and from the third if they differ. `PageVoter` keeps each
resource, or its absence, as the majority has it. It compares bytes first and exact hashes only if those differ.

**Cost and limits.** A full backup reads twice the bytes, so at its rate limit it takes twice as long (by construction;
not timed). It fails while two copies of a partition are unavailable.

**Test.** `PageVoterTest`, `BackupSourcesIT.trustsNoSingleCopy`.
