# core-20: An accepted rollback merged two histories

**Found by:** the model-run tester `operator`.

**Symptom:** The log and two stores were rolled back, and saved a second history that was shorter than the lost one. The third store
returned. `cluster accept-rollback` then replayed the end of its history on top of the second, and a comparison replaced its copies.

**Cause:** Incarnations were compared only at a position that the log had reached, so a store that was ahead was never compared.

**Fix:** A store reports the starts of its last 192 incarnations. The leader compares the one at the log's last position, also during
an acceptance, and stops with `reassigned_position` if it differs. If no store's list reaches back that far, the recovery needs
`--accept-partial-edits`.

**Test:** `LogRollbackTest.continuesFromNoStoreWhoseHistoryDiffersAtEndOfLog`, which failed before the fix.
