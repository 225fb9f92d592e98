# backup-11: The backup host's clock decided what was restored and pruned

Found by the independent, model-run tester `operations`.

**Symptom.** With that clock briefly ahead or 20 s behind, `restore --time` exited with 0 and gave too few or too many
edits. Eight days ahead, `follow` pruned recent history.

**Cause.** File times came from that clock. The search for a time stopped at the first file that claimed to reach it.

**Fix.** Times come from the log's leader. Since that clock may be wrong too, the search now ends at the first record
after the time, and a full backup is skipped if its last records are later. Pruning needs the agreement of both clocks.

**Cost and limits.** If the leader's clock was ahead for the very last file, a time beyond the backup's end gives that
end instead of a refusal.

**Test.** `ContinuousBackupTest.restoresTimeAfterClocksWereAheadOnce`, `restoresTimeBeforeFullBackupWhoseClockWasBehind`
and `prunesOnlyWhatBothClocksCallExpired`.
