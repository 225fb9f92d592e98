# rule-16: Other players' timeouts cancelled a new player's spawn rule

Found by reading the code, and reproduced in a unit test. While the spawn rule or an interceptor was suspended, the spawn edit
of a first login was rejected. The worker commits such a login without the rule, which never runs again.

**Cause.** A suspension had the same result as a failure of the rule.

**Fix.** A suspension defers the spawn edit, so the gateway repeats the login.

**Cost.** First logins wait during a suspension. If the rule always times out, a worker admits one new player in 4 s.

**Test.** `RuleSuspensionTest.timeoutsOfManyPlayersSuspendSlowPlayersAndDelaySpawnRule`.
