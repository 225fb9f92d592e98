# The console makes false statements about players

**Open.** Found in Chromium by an independent, model-run tester. An erased player "has never logged in" and is "banned", and a history that is extended keeps that player's rows.
A kick or unban that changes nothing reports success. No fix was tried yet, except that an undo now asks again if its counts differ from the preview.

**Test.** `console.test.ts` has an expected failure for the unban only.
