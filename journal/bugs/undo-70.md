# undo-70: A thief kept the loot that a logout rule had stored

Found by an independent, model-run tester. A logout rule moved the inventory to a named record. The ban ran that rule, and `undo --player` then reported the stolen items as `ITEMS_MISSING`. Release 0.5.0 returned them.

**Cause.** Since [undo-48](undo-48.md) an undo keeps the edits of login and logout rules, so it must follow items through them. It took nothing from a named record, or from a container whose deposit wrote data.

| Option | Result |
|---|---|
| Revert a session edit if an older edit needs its items | Not built. The other rule of the pair would repeat the transfer, which is undo-48. |
| Take from every container that such an edit has filled | Not built. A shared vault keeps each player's count in data, so the thief would get the full count back at the next login, from other players' items. |
| **Take from a container that has only what the selected players have stored** | Chosen (`SessionStorage`). |

**Cost.** The rule's data stays. A login rule that demands a recorded count from the thief's own vault fails, and is skipped.

**Still open.** Items stay with the thief if the container also has earlier or other players' items of that kind, or if the rule destroyed them and recorded them in data.
The report lists them as `ITEMS_MISSING`, and names the kept edit and its rule. `undo --player P --rule LOGOUT_RULE --rule ACTION` reverts both edits.

**Tests.** `UndoSessionStorageTest`; its `returnsLootFromSharedRecord` is a `@KnownBug`.
