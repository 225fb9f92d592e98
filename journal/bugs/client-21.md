# client-21: TypeScript declined an unseen offer, and lost track of a chest

**Found by:** the model-run tester `browser`.

**Symptom:** Declining an offer removed a newer one. A chest kept its old contents after a reconnection if the caller had
reused the position object.

**Cause:** `cancelTrade` sent no `offer_id`, and the client kept the caller's position.

**Fix:** `cancelTrade` names the offer in view, as in the Java SDK. Positions of containers are copied.

**Test:** "declines only the offer in view" in `prediction.test.ts`, and "reopens a container whose position object has
changed" in `arguments.test.ts`.
