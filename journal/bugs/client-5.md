# client-5: TypeScript sent a later payload in place of an earlier one

**Found by:** the model-run tester `clients`.

**Symptom:** Two edits encoded into one buffer during a reconnection were both `saved`, but only the second block was placed.

**Cause:** `submitEdit` kept the caller's buffer until it sent or resent the edit.

**Fix:** The client copies the whole action and its prediction at submission. Queries and poses had the same mistake, and are
copied too.

**Cost:** One more encoding and decoding per edit, not measured.

**Test:** "sends the arguments as they were at the call" in `arguments.test.ts`.
