# rule-25: Memory of a plug-in's background thread suspends another, correct rule

Found by the model-run tester `t2` on real processes.

**Symptom.** Four players used a rule that allocates a temporary array of 64 KiB, while another rule's background task filled the heap and then released it.
One of their edits got `rule exhausted the heap`, and the next 408 got `rule is suspended after exhausting the heap`, until the handover 5 s later.
The log named the correct rule. If the task's error filled no heap, all 2,111 edits were saved. Each rejection changes nothing.

**Cause.** `RuleGuard.runTimed` attributes every `OutOfMemoryError` to the rule in whose call it occurs, because Java does not tell whose memory has filled the heap.
The recovery check of [access-10](access-10.md), which is newer than the tester's run, resumes the rule only if the task has released its memory by then. It runs once.
Otherwise the suspension lasts until the worker is replaced, which can take 5 minutes if it was replaced before. For an interceptor, that affects every edit that it intercepts.

**Rejected.** Excusing a call that has allocated little would also excuse a rule that retains a little in each call, which risks [rule-20](rule-20.md).
Repeating the check would cost more collections. A limit that follows the sliding baseline would absorb retained memory within a minute.

**Fix.** The check keeps the limit that it computed at the fault, and each rejected call compares the heap's usage with it. Usage is an upper bound of the live data,
so the next ordinary collection ends the suspension. The reason is `worker is out of memory`, for the failed call and during the suspension.

**Limits.** A shared heap cannot attribute memory, so edits are rejected while it is full, and the caller whose allocation failed is still suspended as after a timeout.

**A related test failure.** Under load, `BlockedWorkerIT.rejectsEditThatFillsTheHeapAndReplacesItsWorker` got the suspension's reason instead of the fault's. The first rejection
was not committed, and the resent edit met the suspension ([loosened tests](../design/loosened-tests.md)). Both rejections are correct, and they now have one reason.

**Test.** `SmallHeapTest.runsCorrectRuleAfterBackgroundTaskHasReleasedTheHeap`, which was an expected failure.

**Second fix.** The condition was evaluated only in the rule's own calls. With Shenandoah, a 512 MiB heap and 20 MiB of garbage per second, the usage
moved between 43 and 358 MiB, so a call 25 s after the release was still rejected. The watchdog now evaluates it with each sample, every 50 ms.
`SmallHeapTest`'s `GARBAGE_AFTER_RELEASE` failed before. Since a fault and a suspension have one reason, that test also records whether the rule ran.

**Third fix.** The player whose edit had met the full heap stayed suspended until the worker's replacement, for up to 5 minutes, because the fault
counted as a repeated abort and the rule kept the short limit. The tests had used a new player for each edit. Memory that is released while the rule is
suspended was held by other code, so such a recovery now restores the full limit and resumes that caller (`SAME_PLAYER_AFTER_RELEASE`).
A rule whose retained memory a timer clears is resumed too; each further fault then needs a release, and counts toward the burst of timeouts. That bound was too weak: see [rule-27](rule-27.md).
If a background task releases its memory before the first collection ends, the rule still gets the short limit, since that looks like its own garbage.
