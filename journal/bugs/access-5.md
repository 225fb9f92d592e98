# access-5: a short ban replaces a permanent one

**Found by.** The independent, model-run tester `access`.

**Symptom.** A permanently banned player logged in after a further ban of 2 s.

**Cause.** `BanTask` protected an active ban only from a kick.

**Fix.** A ban that ends before the active one is refused, with the advice to `unban` first.

**Test.** `BanTest.refusesBanThatEndsBeforeTheActiveOne`.
