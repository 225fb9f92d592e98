# store-19: One stale store hid saved edits from the console's history

Found by the independent, model-run tester `w1`. With one store cut off from the log, the history of 8 of 12 chunks lacked its last two edits.

**Cause.** A scan without an end position ends where each store stands. `AuditPageVoter` took the lowest of those positions, so the stale copy
alone decided. The `audit` command was right, because it names the log's position.

**Fix.** The scan ends at the highest position. The stale copy does not answer for the rest, so the third one does.

**Cost.** With one store stale and another down, such a scan fails instead of ending early.

**Test.** `MajorityAuditTest.scansBeyondTheEndOfAStaleCopy`, which failed for the two stores that are asked first.
