# access-10: Some players' faults suspended a rule for everyone

**Open for heap exhaustion**, fixed otherwise. Left open by [access-9](bug-access-9.md). After eight players' timeouts, one run that ignored its abort, or one that exhausted the heap, the worker
rejected the rule for all players, in the last two cases for up to 5 minutes. First logins waited as long for a spawn rule.

**Cause.** Only a run shows whether a caller loops, and a run cost 500 ms. So the only bound on the lost time was not to run.

**Fix.** Where all callers were suspended, they now run with a limit of 10 ms of processor time. Exceeding it defers the run, and
the second time suspends that caller. No caller gets less than before. An abandoned thread suspends only its caller.

**Failed attempt.** Heap exhaustion first counted as a timeout of its caller. That let a rule that retains memory stall every worker
([rule-20](bug-rule-20.md)), and four players' faults still rejected it for everyone. It suspends all callers again, until the worker is
replaced. Not tried: resuming the rule once a collection shows that the heap is free.

**Cost.** The watchdog wakes every 5 ms instead of 50 ms. Aborts at the short limit take up to another eighth of a worker's time. A rule can
hold three abandoned threads instead of one.

**What no fix can remove.** A worker cannot tell a slow run from an endless one, or a new caller's first run from either, without running
it. With a bound on lost time, enough looping callers must therefore cost someone else a run:

- A run of over 10 ms is rejected while the short limit applies.
- Over 32 new looping callers in a burst suspend the others for up to 125 ms at a time.
- Java cannot stop a thread, so three callers whose runs ignore the abort suspend the rule until the worker is replaced.

Each is a rejection that changes nothing, or a delay.

**Test.** `SuspendedCallersTest.timeoutsOfDistinctCallersSuspendNoOtherCaller`, `RuleSuspensionTest.savesFastEditsAfterTimeoutsOfManyPlayers` and
`PluginLoaderTest.runsRuleForOtherPlayersAfterCallThatIgnoresItsAbort`, which failed before the fix.
`PluginLoaderTest.runsRuleForOtherPlayersAfterHeapExhaustion` is expected to fail.
