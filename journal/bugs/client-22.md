# client-22: Predictions showed items that the server would not give

**Found by:** the model-run tester `browser`.

**Symptom:** Java predicted 20 items from an offer of 10 that was accepted twice. TypeScript predicted an ore instead of its
drops, and ignored the stack limits of items.

**Cause:** The offer stays in view until the inventory includes the acceptance. The TypeScript client did not read `Content`.

**Fix:** Java predicts nothing for an acceptance while an equal one is pending. TypeScript takes drops and stack limits from
`Content`.

**Test:** `PredictedViewTest.predictsOfferOnceAlthoughItIsAcceptedTwice`, and "predicts a plug-in's block, its drops and
their stack limit" in `prediction.test.ts`.
