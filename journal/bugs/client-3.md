# client-3: A delayed edit was saved at another position

Found by the independent, model-run tester `history`. It took a `RETRY` of over 30 s, or a stall right after the
welcome.

**Cause.** The gateway substituted the current position for one that it had dropped. The login's travel allowance lapsed
while the moves that needed it were stalled.

**Fix.** An edit whose stated origin differs from the accepted position is rejected. The allowance lapses from the first
move after the welcome. Clients without `EDIT_ORIGINS` get only the second change.

**Cost.** Such an edit is rejected even if its rule ignores the position.

**Test.** `EditOriginTest.rejectsEditWhoseOriginWasNotReached` and `keepsAllowanceOfWelcomeUntilFirstMove`.
