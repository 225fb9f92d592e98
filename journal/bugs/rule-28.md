# rule-28, undo-49, rule-31: The rules of a login shared one edit

Found by an independent, model-run tester.

| Bug | How it showed | Cause |
|---|---|---|
| rule-28 | A login rule that exceeded a quota discarded all later ones, and the log blamed those. | Quotas were settled after the last rule, which then counted as the failed one. |
| undo-49 | `audit --rule` and `undo --rule` found only the first rule of a login. | The edit had that rule's id. |
| rule-31 | Login rules saw the position from before a teleport of the offline player. | The position was computed once, without the pending teleport. |

**Fix.** Each rule is an edit of its own, and reads the pending teleport when it starts. See [the design](../design/player-sessions.md).
An erasure stays one edit, because it must store no old values. It had two of these mistakes too: it now checks the entity quota after each logout rule, and reads the teleport.

**Cost.** One more delta of the player's record for each further rule that changes something.

**Tests.** `SessionPropertyTest` and `SessionEditTest`.
