# undo-38: a confirmed restore took from a player whom its preview did not name

The fix of [undo-35](undo-35.md) exempted the author of each reverted edit from the confirmation. That is harmless for `undo --player`, whose authors
are selected. `world restore` and `undo --rule` select anyone's edits, including those after the preview. On separate processes, a player took
16 gold from a shared chest between the preview of a restore and `--apply`, and lost it without a question. The preview had named nobody.

The exemption is removed: a preview names every player who would lose items, except those of `undo --player`. The other option was to end
the selection at the preview's position. A restore would then skip edits that the newer ones block, and no longer restore the area.

The cost is that a restore of a busy area, or an undo of a rule that players still use, asks again whenever a new player would lose items.
For a rule, `--until` fixes the set of authors.

Test: `UndoConfirmationTest.restoreStopsBeforeTakingFromAnAuthorWhomThePreviewDidNotName`.
