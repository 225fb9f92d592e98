# client-20: SDK and gateway disagreed after a correction

Found by the independent, model-run tester `browser`. They stayed 4 blocks apart, and an edit within reach was rejected.

**Cause.** The gateway accepted moves that were sent before the correction arrived.

**Fix.** Corrections are numbered, and moves are ignored until the client acknowledges the last one.

**Cost.** One frame per correction. Edits made at the ignored positions are rejected.

**Test.** `EditOriginTest.ignoresMovesThatWereSentBeforeCorrectionArrived`.
