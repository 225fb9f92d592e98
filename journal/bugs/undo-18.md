# undo-18: the console's undo report misleads

**Found by.** An independent, model-run tester, without a script.

**Symptom.** The preview omitted 216 removed items and those taken from others, a repeated undo claimed earlier changes, a
click in a history moved the result to another player, and Enter in a field started a kick.

**Cause.** `describeReport` showed two of seven counts. `selectPlayer` submitted a form in a disabled fieldset, and implicit
submission chose the first button.

**Fix.** `undo-report.ts` prints every count, recovery, conflict and stopped machine, and separates the edits of earlier
undos. A selection is ignored while a request runs, and Enter in those fields submits nothing.

**Test.** The browser test of [undo-17](undo-17.md).
