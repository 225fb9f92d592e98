# undo-48: An undo of a login or logout rule created or destroyed items

Found by an independent, model-run tester. A login rule took a deposit, and the logout rule refunded it. After a ban, `undo --player` and an unban, 30 gold were 40. With a range that began during the session, they were 20.

**Cause.** An undo selected these edits as steps of the player's machines, but the session stayed as it was. So the other rule of the pair still ran, or never ran again.

**Fix.** Only a selection that names a rule includes them (`UndoSelection.keepsSessionEdit`). That also recognizes the edits of release 0.5.0. See [the design](../design/player-sessions.md).

**Cost.** `undo --player` and `world restore` keep what these rules have done.

**Test.** `SessionPropertyTest`, in the scenarios with an undo.
