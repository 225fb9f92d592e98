# store-31: A move spread a wrong link or position of one store's audit block

Found by the independent, model-run tester `t3`, as a remainder of [store-29](store-29.md). One store had a flipped bit in a block's link to its predecessor,
or in a record's position. After the replacement of another, healthy store, `audit` was `Incomplete`, and `backup follow` exited at a gap that did not exist.

**Cause.** The comparison covered records, but not links, so two of three copies then reported the gap. And the corrector added and replaced
records, but removed none, so the record at the wrong position stayed disputed.

**Fix.** A page of hashes names its last gap. If two confirmed peers lack that gap, or have an unbroken chain without a record that the new copy has,
`AuditCorrector` takes the link from one of them, and removes that record.

**Cost.** The stores' peer protocol has a new version. A page with a gap waits for all peers, or for the move's timeout.

**Limits.** A block's last record is never removed, because its position is the row's key. A wrong position that repeats another record's, or breaks their order,
was not tested.

**Test.** `MajorityAuditTest.moveCorrectsWrongLinkOrPositionOfItsSource`, whose five cases failed before the fix.
