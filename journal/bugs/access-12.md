# access-12: A client whose first login was rolled back was told of a kick

Noticed by a model-run tester, and reproduced in the simulator. After all disks returned to a state before a player's first login, that
client's resume got `KICKED`.

**Cause.** A kick clears the record's client id, and a record that was never written has none either.

**Fix.** A kick also raises the epoch, so a record without one has had no kick. The client gets `SUPERSEDED`, as after other discarded logins.

**Test.** `DiscardedLoginTest`, which failed before the fix.
