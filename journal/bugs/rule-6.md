# rule-6: a kick counts as a first login

**Found by.** The independent, model-run tester `access`.

**Symptom.** A player who was kicked or banned before the first login got no spawn items, and could receive trade offers.

**Cause.** The spawn rule ran only at epoch 0 and `hasPlayer` tested the version, but a ban raises both.

**Fix.** `PlayerRecord.hasLoggedIn` tests the fields that only a connection writes: the client id, the travel origin and the
position. No format changes.

`inspect player` shows no login for such a record. After a first login, its `login_count` is the epoch, which includes bans and kicks.

**Test.** `BanBeforeLoginTest`.
