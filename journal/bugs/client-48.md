# client-48: A missing expectation made an edit unconditional

Found by the independent, model-run tester `w2`, in TypeScript. The Java SDK's `view.submit` had the same two faults.

| Symptom | Cause | Fix |
|---|---|---|
| A second click on "decline" removed a new offer that the player had not seen | Without an offer in view, `offer_id` stayed 0, which means any | A recipient sends an id that no offer has. A sender's view never has its own offer, so it still sends 0. |
| An ignition destroyed unseen blocks, also in loaded chunks | One unloaded block removed the whole checksum | An unloaded block counts as air |

**Cost.** A chain reaction that reaches solid blocks outside the loaded chunks is rejected if it is submitted from a view. `client.submit`, or a plain
action in TypeScript, still starts it.

**Test.** `PredictedViewTest.declinesNoOfferIfNoneIsInViewButWithdrawsItsOwn` and `expectsAirWhereBlastLeavesLoadedChunks`, and their counterparts in
`prediction.test.ts`. All failed before the fix.
