# core-15: A rule's stack overflow damaged a cached chunk

Found by the independent, model-run testers `ledger` and `sdk`. An action recursed without limit and scheduled a block
update at each level. After tens of such edits, workers looped for good or exited.

**Cause.** Mutations run on the rule's stack. An overflow interrupted a rotation in the tree of pending updates, and the
rollback then used that tree. The worker's own timers were changed on that stack too.

**Fix.** If a mutation does not return, its resource is not rolled back: the worker discards the copy, loads it again,
and commits the rejection without another run. Timers learn of scheduled updates only after the rule has returned.

**Cost.** One load for each such edit.

**Test.** `StackOverflowTest`, which looped in the tree before the fix.
