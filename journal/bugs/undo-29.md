# undo-29: An undo restored a key into another record of the same name

A lead of the independent, model-run tester `t2`. A griefer removed a member from a guild's record. The guild was removed, and another was created
under its name. The undo of the griefer added the member to the new guild.

**Cause.** Removing a record writes only the keys that it has, so nothing had written the absent key since. No items were created, also in the
auction example: an undo returns an item only by taking it from somewhere, or by reverting its destruction.

**Fix.** A kept write of a record's name, which only its creation and removal make, counts as a write of each of its locations.

**Tests.** `UndoLocationsTest.restoresNoKeyOfRecreatedRecord` and `restoresNoKeyOfRecordWhoseRecreationIsSkipped`, which failed before the fix.
