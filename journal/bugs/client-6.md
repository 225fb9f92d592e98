# client-6: TypeScript showed contents that a container never had

**Found by:** the model-run tester `clients`.

**Symptom:** After a close and an immediate open, a chest showed only the slots of one delta.

**Cause:** A delta of the earlier subscription was applied to the empty container before its snapshot.

**Fix:** `WorldView` ignores deltas until the snapshot, as the Java SDK does.

**Test:** "shows a reopened container only from its snapshot on" in `prediction.test.ts`.
