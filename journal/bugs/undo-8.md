# A restore of an area reverted edits elsewhere

Found by the independent, model-run tester `undo`. It removed a conveyor six chunks away, and a block of the next chunk.

**Cause.** A quota total or a scheduled block update in the area selected the edit.

**Fix.** Only a mutation that an undo would revert selects an edit by area.

**Test.** `UndoLocationsTest.areaSelectsNoEditThatOnlyChangedAQuotaOrScheduledAnUpdateThere`.
