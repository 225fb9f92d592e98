# client-36: A logout after `RETRY` lost legal moves

Found by the independent, model-run tester `v3`. It was a regression of the fix of [client-34](client-34.md). A player walked while an edit waited for the rate limit,
and logged out at its result. The next login was 8 blocks back.

**Cause.** The moves waited for the resend, and then for the next poll, which the result and the logout could precede.

**Fix.** Waiting frames are handled as soon as the resend is admitted. Moves behind an edit that is still unsent at the logout are dropped with it.

**Test.** `MovementCheckTest.savesMovesAtLogoutAfterRetriedEdit`. Three of its four cases failed before the fix.
