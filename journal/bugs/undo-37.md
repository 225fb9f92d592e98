# undo-37: another undo ended the pause of an unfinished one

A resource had one pause, whatever number of commands needed it, and a finishing command removed the pauses of all its resources.
On separate processes, two undos of thefts in one chunk were killed after their first steps, and one was run again. The conveyor
of the other then moved 18 items of a half-reverted chest. An undo of the same player with a later `--since` had the same effect (16 items).
With the thefts in two chunks, nothing moved.

| Option | Result |
|---|---|
| Refuse any other undo while one is unfinished | Needs the same test for "the same undo", and blocks urgent undos elsewhere. Not built. |
| Identify an undo by its whole selection | An age such as `2h`, and each preview of the console, names another time, so no rerun would match. Not built. |
| Identify it by players, rules and area only | Leaves the second case. Not built. |
| Those, and the log positions of its oldest and newest edit (`PauseScope`) | Chosen. A pause lists the scopes of all unfinished commands, and a command removes those that its own includes. |

That alone failed `UndoIT`, which repeats an interrupted undo with an `--area` that contains all its edits. A scope therefore also has a hash of the
players' edits, which may match instead of the filter. A filter that selects further edits, such as a second `--player`, does not end the pause. That errs on the safe side: the
report gives `paused_resource_count`, and the original command ends the pause without reverting more.

Test: `UndoMachinesTest.pauseOutlastsAnotherUndoOfItsChunk`. Without the fix, each of its four cases moves 31 items.
