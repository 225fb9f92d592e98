# store-23: An accepted rollback of the log forgot a choice of branch

Suspected by a model that reviewed operator-8, and reproduced in the simulator.

**Symptom.** The log's disks were rolled back to before `world choose-branch`, and the operator accepted the rollback. An undo then reverted an edit
that the choice had discarded, and created an item. If the log still had the stop, the partition stopped again.

**Cause.** Only the log recorded the branch position for undo, backups and verdicts. The recovery restored positions and incarnations, but no choices.

**Fix.** Each store reports the branch positions of its copies. Before it continues, the log commits `RestoreBranch` for each that it lacks.

**Cost.** A new log command, and a new version of the progress protocol.

**Tests.** Both cases of `ForkTest.acceptedRollbackOfLogKeepsChoice` failed without the fix.
