# client-7: The predicted view counted an item twice

**Found by:** the model-run tester `views`.

**Symptom:** One item was shown in a chest and in the inventory. Another player had moved it away and back, and the reply to
the withdrawal arrived before the second move.

**Cause:** Once an edit was known to be saved, its additions were predicted even if its source did not show the items.

**Fix:** In both SDKs a saved edit adds only as many of an item as it could remove from a source in view.

**Test:** `PredictedViewTest.movesOnlyThoseItemsOfSavedWithdrawalThatItsSourceShows`, and its counterpart in
`prediction.test.ts`.
