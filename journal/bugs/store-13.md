# store-13: Lost audit records were not fetched while retention trimmed

Found by the model-run tester `repair`.

**Symptom.** A query found 462 entries with the repaired store, and 507 without it.

**Cause.** The peers had deleted the start of the gap, and the store then gave up all of it.

**Fix.** A peer reports up to which position it lacks records, and the repair continues from the lowest such position.

**Cost.** A new version of the peer protocol.

**Tests.** `CatchUpTest.fetchesRestOfGapWhoseStartNoPeerHas`.
