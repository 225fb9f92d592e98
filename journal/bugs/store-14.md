# store-14: `fully replicated` was shown over a damaged file

Found by the model-run tester `known`.

**Symptom.** The status said so 2 s and 7 s after a restart; the scrub then found three damaged copies.

**Cause.** The status did not wait for the scrub.

**Fix.** A store reports all its copies as unverified until its first scrub has ended.

**Cost.** The go-ahead after a restart takes one scrub at its documented rate: 16 MiB/s, and at most 12 hours.

**Tests.** `ScrubTest.reportsCopiesAsUnverifiedUntilFirstPassEnds`.
