# store-6: One old row terminated the gateway

Found by the model-run tester `repair`.

**Symptom.** The gateway exited with `delta is not the next version`.

**Cause.** The store resumed a subscriber that had a higher version than its own, and the gateway treated the repeated
version as a fatal error. A delta for a container that a wrong snapshot lacked ended it too.

**Fix.** The store resumes no subscriber that is ahead of it. The gateway validates each delta, ignores a snapshot that would
go backwards, requests a comparison, and moves to another healthy store.

**Cost.** A resource's view stands still while only the wrong copy is reachable.

**Tests.** `ForkTest.keepsViewWhileOnlyStoreHasOlderVersion`, `replacesViewThatDeltaDoesNotFit`.
