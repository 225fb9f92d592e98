# client-51: A disconnect after an accepted rollback named the wrong reason

Found by the independent, model-run tester `w1`.

**Symptom.** After `cluster accept-rollback`, clients were told "an operator has chosen a branch of the player's record".

**Cause.** `LoginAttempt.checkHistory` handles both decisions, and had one message.

**Fix.** It names the later decision. The code is still `UNAVAILABLE`.

**Test.** `LogRollbackTest.namesAcceptedRollbackAsReasonOfDisconnect`, which failed before the fix.
