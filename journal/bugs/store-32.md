# store-32: a step of the stores' clocks deleted the audit trail

**Found by** a model-run tester. Reproduced in the simulator.

**Symptom.** Two stores' clocks were 31 days ahead for 15 s. The audit trail was deleted for good, and an undo then reverted nothing. A clock
that was behind had the same effect on the records of that period, at its correction.

**Cause.** `AuditTrimmer` compared the wall clock with each segment's wall-clock time.

**Fix.** Each trail has a retention clock in its partition's header. It advances by monotonic time while the trail is open, and segments are stamped with it.
A copy of a partition takes the clock along with the stamps.

**Rejected.** One persistent time per store that follows the wall clock at up to twice the monotonic rate. A lasting error would halve the retention. An empty store
has no such time, so it would start from its wall clock and delete the trail that it has just copied.

**Cost.** Store format 4. Time during which a store is down does not count, and an idle trail loses up to 10 minutes in a restart. An earlier header continues from the older of its chains' last
stamps, so an idle partition keeps its records longer once. The size limit still bounds the disk.

**Tests.** Four of the five cases of `WallClockStepTest` failed without the fix. `AuditTrailTest` checks restarts and the conversion.
`AdminTest.trimsAuditTrailBySizeAndAge` aged its records by a step of the wall clock, and now lets two hours of monotonic time pass.
