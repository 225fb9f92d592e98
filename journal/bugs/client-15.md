# client-15: A large edit reloaded its player's whole view

**Found by:** the model-run tester `views`.

**Symptom:** After each large edit of a predicting player, the gateway sent all block data in view again. In 14 rounds that was
23 MB, and another player's edits became visible after up to 2.1 s.

**Cause:** A reply omits deltas above 8 KiB. The gateway then could not tell the client which versions include the edit, so it
stopped and confirmed every chunk.

**Fix:** Such a reply carries a summary of each delta, from which the gateway lists the effects as usual. The same case then
received 7 KB, with delays of at most 63 ms.

That first fix left the reload for an outcome that another worker repeats, and for more than 1,024 changed resources and containers.
Now such a reply stops no deltas, and the gateway announces the edit's effects as the stores deliver them. Once a part's store has
passed the edit, the part gets a confirmation. A chunk with block data, which a confirmation would discard, and a container get an effect
with version 0 instead, and the inventory an update without changes. That ends a prediction of a part that the edit did not change.

A new field for the whole view would be shorter, but released SDKs would have kept the bug. They handle these frames unchanged.

**Cost:** One effect per such edit, chunk with block data and open container. A part whose store lags behind more than 128 edits is still sent again.

**Test:** `PredictionTest.largeEditListsItsEffectsAndReloadsNothing`, which failed before the first fix. That fix had wrongly removed
`RepeatedDownloadTest`; its original case and three new ones failed before the second. `PredictedViewTest` and `prediction.test.ts` have the SDKs' side.
