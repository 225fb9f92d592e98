# client-17: The console moved a stack that the user had not chosen

**Found by:** a review of the console, without a script.

**Symptom:** After a double click or a lost race, the next stack had moved under the pointer and was clicked. A reload
dropped pending edits without a warning.

**Cause:** `mergeStacks` closed every gap, and nothing handled `beforeunload`.

**Fix:** `arrangeStacks` keeps each item at its index, and reuses a vacated index only when no other is left. The browser
asks before it unloads a page with pending edits.

**Test:** "keeps each item at its index when another leaves or arrives" in `input.test.ts`. In the browser test, "moves only the chosen
stack at a double click" and "lists an edit that was unanswered when the guest left" each fail when their part of the fix is removed.
