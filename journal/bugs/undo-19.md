# An undo removed blocks that others had written meanwhile

Found by the independent, model-run tester `operations`. Air blocks kept the data that other players had set while the command ran.

**Cause.** A step compared only the values that the reverted edit had written.

**Fix.** A player's edit of a [paused](undo-13.md) resource records its locations there, and a step treats them as overwritten.

**Cost.** Such an edit has extra mutations.

**Test.** `UndoLocationsTest.keepsWhatOthersWriteDuringTheCommand`.
