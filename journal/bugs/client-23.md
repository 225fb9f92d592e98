# client-23: A dialog in one tab disabled another tab's chunk cache

**Found by:** the model-run tester `browser`.

**Symptom:** The second tab waited 2 s and downloaded every cached chunk again.

**Cause:** Each transaction stayed open until its tab had handled the results, and locked both object stores.

**Fix:** Every transaction issues all its requests and commits at once. Reads and evictions each take two transactions.

**Test:** "answers while another tab shows a dialog" in `indexed-db-storage.test.ts`.
