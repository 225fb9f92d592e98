# client-14: An old refusal cancelled a newer open of a container

**Found by:** the model-run tester `views`.

**Symptom:** A Java player left the reach of a chest, returned and opened it again. The chest was never shown.

**Cause:** The refusal of the first subscription arrived after the second open. The SDK forgot the container and ignored its
snapshot.

**Fix:** The SDK remembers its last 1,024 refusals. A snapshot after one reopens the container, with `onContainerOpened`. A
refusal discards no unsent open, and an open is sent even if the container seems open.

**Cost:** Opening an open container requests another snapshot.

**Test:** `PredictedViewTest.keepsContainerThatWasOpenedWhileRefusalWasInFlight`.
