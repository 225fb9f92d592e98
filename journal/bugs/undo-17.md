# undo-17: the console reverts more than its preview

**Found by.** An independent, model-run tester, without a script.

**Symptom.** A preview of 4 edits was applied as 6, and "the last 1 minutes" included an edit that was 108 s old.

**Cause.** The selection had no end, and the browser rounded its start down to a minute.

**Fix.** The console's server fixes the start in milliseconds and the end as a log position, returns both with the preview,
and applies that range.

**Alternatives and cost.** An end time was written first, and replaced because a worker with a slow clock would date later
edits before it. 
The end first applied to machine steps too. The model-run tester `reversal` showed that a conveyor then kept what it stole before
the confirmation, so steps are exempt (`UndoMachinesTest.revertsMachineStepsAfterEndPosition`).

**Test.** "reverts exactly the previewed edits, and shows the whole report" in `console.test.ts`, in Chromium.
