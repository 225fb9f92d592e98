# client-37: A TypeScript sender could not name its own offer

**Found by:** a model-run tester, as a lead from reading the code.

**Symptom:** A sender could cancel only "the current offer", so a late cancellation removed a newer one.

**Cause:** An offer's id is its edit's sequence number. Only the recipient's view has the offer, and `EditResult` had no number.

**Fix:** `EditResult.sequenceNumber`, as in the Java SDK.

**Test:** "reports the sequence number, which is an offer's id" in `java-parity.test.ts`, which failed before the fix.
