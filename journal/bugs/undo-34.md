# undo-34: An undo that was interrupted many times under faults left edits unreverted (open)

Found by a sweep of `UndoFaultTest` over seeds 1 to 80, of which seed 22 fails. All 80 passed at f3c077ef, where the same seeds have other schedules.

**Symptom.** An undo of every edit was interrupted twelve times during random faults, and then ran to its end. It skipped 205 edits and reported conflicts, instead of
restoring the new world. With those two assertions removed, the checker's invariants hold, so no item was created or destroyed.

**Cause.** Not established. The selection grew from 2,208 to 2,318 edits between the runs although the players had stopped, so machines or block rules ran on a
partly reverted world. A pause ends by a worker's wall clock, and the faults include clock steps of up to an hour; that explanation was not checked.

**Attempts.** The undo code of f3c077ef gives the same report, so none of undo-27 to undo-33 is the cause. No fix was tried.

**Test.** `UndoFaultTest.revertsEveryEditAfterManyInterruptions` is an expected failure. It depends on the seed's schedule.
