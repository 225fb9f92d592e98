# access-10: Some players' faults suspended a rule for everyone

Left open by [access-9](access-9.md). After eight players' timeouts, one run that ignored its abort, or one that exhausted the heap, the worker
rejected the rule for all players, in the last two cases for up to 5 minutes. First logins waited as long for a spawn rule.

**Cause.** Only a run shows whether a caller loops, and a run cost 500 ms. So the only bound on the lost time was not to run.

**Fix.** Where all callers were suspended, they now run with a limit of 10 ms of processor time. Exceeding it defers the run, and
the second time suspends that caller. No caller gets less than before. An abandoned thread suspends only its caller.

After a heap fault, other callers are deferred during one explicit collection. They run again if the usage is then within an eighth of the heap
(at most 128 MiB) of its minimum in the last 30 to 60 s, and a quarter of the heap is free. They then have the short limit until the worker is
replaced. On real processes, all 1,242 edits of other players were saved after one player's oversized array.

**Failed attempts.** Heap exhaustion first counted as a timeout of its caller. That let a rule that retains memory stall every worker
([rule-20](rule-20.md)), and four players' faults still rejected it for everyone.

Resuming with the full limit let ten players' allocation loops exhaust a 204 MB heap back to back, and a session expired in 3 of 3 runs, two of which
suspended all callers for 4 s after the second fault. With the short limit none expired in 2 runs, although the short limit did not prevent three
further faults in so small a heap. Those used up the budget of aborts, so 16 and 51 other edits were rejected.

**Cost.** The watchdog wakes every 5 ms instead of 50 ms. Aborts at the short limit take up to another eighth of a worker's time. A rule can
hold three abandoned threads instead of one. A heap fault adds a collection, which pauses the worker unless the collector is Shenandoah or ZGC.

**What no fix can remove.** A worker cannot tell a slow run from an endless one, or a new caller's first run from either, without running
it. With a bound on lost time, enough looping callers must therefore cost someone else a run:

- A run of over 10 ms is rejected while the short limit applies.
- Over 32 new looping callers in a burst suspend the others for up to 125 ms at a time.
- Java cannot stop a thread, so three callers whose runs ignore the abort suspend the rule until the worker is replaced.
- A rule that has retained the memory stays suspended until the worker is replaced. So does one whose worker has grown that much by itself.
- Java does not tell whose memory has filled the heap. A rule whose allocation fails because of a plug-in's background task counts as faulty too ([rule-25](rule-25.md)).

Each is a rejection that changes nothing, or a delay.

**Test.** `SuspendedCallersTest.timeoutsOfDistinctCallersSuspendNoOtherCaller`, `RuleSuspensionTest.savesFastEditsAfterTimeoutsOfManyPlayers` and
`PluginLoaderTest.runsRuleForOtherPlayersAfterCallThatIgnoresItsAbort`, which failed before the fix.
So did `PluginLoaderTest.runsRuleForOtherPlayersAfterHeapExhaustion`. `HeapSuspensionTest` covers the states of the check.
