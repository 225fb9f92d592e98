# store-43: expired steps blocked the undo of keys that they had not written

**Found by** an independent, model-run tester, in the fix of [store-38](store-38.md). No release has it.

**Symptom.** A thief set a victim's balance to 0, and ran a machine that wrote another key of that record. Once those steps had
expired, the undo skipped the theft as `NOT_RECORDED`. Release 0.5.0 reverted it.

**Cause.** Steps in the machine chain left a gap in the record's versions, and the undo could not tell which keys they had written.

**Fix.** Such a step also stores its version in the record, for each key's hash bucket. If the players' chain is whole, the undo
refuses only a key whose bucket is newer than the edit ([audit trail](../design/audit-trail.md#gaps-in-a-records-versions)).

**Cost.** About 35 log bytes for each bucket that such a step writes, and up to 256 reserved entries (24 KiB) in a record. They count
toward its size, and remain after its removal. An undo that meets a gap asks each store of that record's partition once more.

**Limit.** An edit stays `NOT_RECORDED` if an expired step wrote the same key, or another in its bucket, or removed the record.
The same holds for an edit that created, resized or removed one of the record's containers.

**Test.** `StepLimitTest.expiredStepsBlockOnlyTheUndoOfKeysThatTheyWrote` fails without the undo's part of the fix, which leaves both
thefts in place, and without the worker's part, which reverts over a later write.
