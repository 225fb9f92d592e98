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
