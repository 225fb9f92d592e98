# store-3: An undo reverted an edit that a choice of branch had discarded

Found by the model-run tester `repair`.

**Symptom.** An edit that destroyed 10 items was discarded. Undoing its player left 20 items.

**Cause.** The audit trail holds the log's records of both branches, and nothing tells which of them the chosen copy
reflects.

**Fix.** An undo skips, as `NOT_RECORDED`, every edit that changed a partition at or before its branch position, or a stopped
partition. Marking the deltas that a copy skipped was rejected: if the operator chooses the copy with the old row, the
discarded edits are ones that it lost, not ones that it skipped. The position also covers choices made before this fix.

**Cost.** Undisputed edits of that partition from before the choice cannot be undone either. The positions are read once, so
a choice in the middle of a running undo is not covered.

**Tests.** `ForkTest.undoRevertsNoDiscardedEdit`.
