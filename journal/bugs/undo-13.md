# Block rules ran between the steps of an undo

Found by the independent, model-run tester `duplication`. A restore restarted finished furnaces, and then skipped most of the previewed
edits.

**Cause.** Each step notified the block rules, which changed the half-restored state.

**Fix.** The command stores a pause in each resource that the selected edits changed. The engine defers any machine step or block
update that runs in or changes one. The pause commits with the resource, so every worker sees it.

**Cost.** A command saves extra steps to pause and resume its resources. Their machines and block rules stand still until it ends, or
for up to 10 minutes after an interruption.

**Test.** `UndoMachinesTest.restoresCollapsedSandAsPreviewed` and `pauseOfAnAbandonedCommandEnds`.
