# rule-25: Memory of a plug-in's background thread suspends another, correct rule

Open. Found by the model-run tester `t2` on real processes.

**Symptom.** Four players used a rule that allocates a temporary array of 64 KiB, while another rule's background task filled the heap and then released it.
One of their edits got `rule exhausted the heap`, and the next 408 got `rule is suspended after exhausting the heap`, until the handover 5 s later.
The log named the correct rule. If the task's error filled no heap, all 2,111 edits were saved. Each rejection changes nothing.

**Cause.** `RuleGuard.runTimed` attributes every `OutOfMemoryError` to the rule in whose call it occurs, because Java does not tell whose memory has filled the heap.
The recovery check of [access-10](access-10.md), which is newer than the tester's run, resumes the rule only if the task has released its memory by then. It runs once.
Otherwise the suspension lasts until the worker is replaced, which can take 5 minutes if it was replaced before. For an interceptor, that affects every edit that it intercepts.

**Not fixed.** No fix was attempted. Excusing a call that has allocated little would also excuse a rule that retains a little in each call, which risks [rule-20](rule-20.md).
Repeating the check would shorten the suspension, at the cost of more collections.

**Test.** `SmallHeapTest.runsCorrectRuleAfterBackgroundTaskHasReleasedTheHeap` is an expected failure.
