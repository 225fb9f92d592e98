# hang-13: repeated lock elections kept a paused worker's session

**Found by** an independent, model-run tester, `ledger`.

**Symptom.** With one worker paused and the lock leader paused briefly every 1.2 s, 5 of 12 players had no result for 20 s.

**Cause.** Each new leader counted a whole term from zero, because it could not know when the previous one had last renewed a session.

**Fix.** A leader records a session's silence in the log (`RecordSilence`), in steps of a quarter of a term, and a new leader continues from
there. A renewal of such a session is answered only after the reset has committed, so a recorded silence never precedes an answered renewal.
Snapshots omit the value, which can only delay an expiry, so their format is unchanged.

**Cost.** Up to three small commands per silent session. A renewal that is two intervals late waits for one commit. Leaders that each last
less than a quarter of a term still record nothing.

**Tests.** `FailoverTest.expiresPausedWorkerDespiteRepeatedElections` and `BrokenLinkTest.pausedWorkerExpiresDespiteRepeatedLockElections`
fail without the fix. `FailoverTest.newLeaderCountsWholeTermAfterLateRenewal` covers the reset.
