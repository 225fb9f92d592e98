# undo-35: An undo took items from a player whom its preview did not name

Found by an independent, model-run tester.

**Symptom.** Player A moved 16 gold ore to a shared chest, and the console's preview of A's undo named nobody else. B took the gold, and the operator confirmed.
B's inventory was emptied, and A's deposit counted as neither reverted nor skipped.

**Cause.** A confirmation fixed the selected edits, but their items were followed in the world as it was by then. An edit that a claim had cancelled got no result.

**Fix.** A reversal knows whose inventories and containers it debits. A preview reports those players, and each step carries the confirmed ones. The worker rolls back the
first reversal that debits another, and ends the step there. The console and the command also repeat the preview before they start, so the usual case asks again with nothing changed.

| Option | Result |
|---|---|
| Only repeat the preview | Not enough: items can move while the undo runs. |
| Check a pass's plan in the command | Not built: a plan includes edits that are then skipped, so the preview would name players who lose nothing. |
| Skip the edit and continue | Not built: older edits would be reverted in part, which is final. |
| Require the ids as an option of `--apply` | Not built: every released script would fail. The command stores its last preview instead. |

**Cost and limits.** A confirmed undo takes one more preview. `--apply` without a stored preview is its own confirmation, as before. A named player may lose more than
was previewed. An edit's own author is exempt, because a restore of a busy area would otherwise ask for ever.

**Tests.** `UndoConfirmationTest`, `UndoIT` for the command, and the console's browser test. `UndoPropertyTest` confirms only the previewed players.

## The remainder

The two limits above were bugs too. A report now has `debits`: what claims take from each player beyond what the undo returns to the same container. The stored preview and the console's confirmation include them.
Without a stored preview they must be empty, so `--apply` then stores one and exits with 1. A pass whose claims could exceed the confirmation first runs a preview of the remaining edits, and stops if that does.
The console also asks again if the conflicts differ, unless the selection has machine steps, whose conflicts change all the time.

The gross count failed as a measure: a holder who gave stolen items back to the thief gets them by one reversal and loses them by the next, and would need a confirmation for no loss.

**Cost.** A script that applies an undo without a preview must repeat the command if items are followed to another player.

**Tests.** `UndoConfirmationTest.stopsBeforeTakingMoreThanThePreviewShowed` and `needsNoPreviewToTakeWhatTheUndoItselfReturnsToAHolder`. `UndoIT` runs `--apply` without a stored preview.
