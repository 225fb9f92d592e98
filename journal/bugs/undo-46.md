# undo-46: An undo repaid a deposit that was already withdrawn

Found by an independent, model-run tester. A player put 64 gold into a cart that held its owner's 64, pushed it out of an area, and withdrew their stack. A restore of that area gave them the owner's gold too.
So did a withdrawal from a shared chest while a restore ran, after `--until`, or between the console's preview and its confirmation.

**Cause.** A reversal takes any items of the type from the container. Only selected withdrawals were offset against the deposit.

**Fix.** `ReturnedTransfers` offsets each selected transfer against the kept plain transfers in the opposite direction. An offset is an ordinary claim, so the journal records it, and no later command uses
either transfer again. Before each step the command reads the counts of both holdings, and then the trail since its plan. A new opposite transfer starts a new plan.
From cluster version 3 the step carries those counts (`ReturnGuard`), and reverts nothing if the sender has gained and the recipient lost since.

**Cost.** One scan for each pass, and a read and a scan for each step that reverts transfers. Before the finalization, a withdrawal between that scan and the step is not noticed.

**Tests.** `UndoOppositeTransfersTest`, which withdraws before each request of the command in turn, and the carts of `UndoDetourTest`.
