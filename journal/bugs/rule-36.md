# rule-36: An aborted first login made `hasPlayer` true

Found by an independent, model-run tester. Twelve new players quit during their first login while the workers hung, and all twelve then passed `hasPlayer`, although no login had committed.

**Cause.** The fix of [rule-30](rule-30.md) writes the closed connection's id to the player's record. `hasPlayer` took any written record without an epoch for a player.

**Fix.** It ignores a record that has nothing else (`PlayerRecord.hasOnlyAbortedLogins`). The spawn rule, the console and `inspect`'s login count already use `hasLoggedIn`, and a ban needs no record.
`player export` and `player erase` still accept such a record, because it is stored data of that player.

**Test.** `AbortedFirstLoginTest`.
