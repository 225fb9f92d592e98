# client-15: A large edit reloaded its player's whole view

**Found by:** the model-run tester `views`.

**Symptom:** After each large edit of a predicting player, the gateway sent all block data in view again. In 14 rounds that was
23 MB, and another player's edits became visible after up to 2.1 s.

**Cause:** A reply omits deltas above 8 KiB. The gateway then could not tell the client which versions include the edit, so it
stopped and confirmed every chunk.

**Fix:** Such a reply carries a summary of each delta, from which the gateway lists the effects as usual. A reload remains for an
outcome that another worker repeats, and for more than 1,024 changed resources and containers. The same case now receives
7 KB, with delays of at most 63 ms.

**Test:** `PredictionTest.largeEditListsItsEffectsAndReloadsNothing`, which failed before the fix. It replaces an expected failure
whose fake worker could only imitate a repeated outcome.
