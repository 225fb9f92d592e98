# core-11: One machine's timeout stopped all machines of its rule

Found by the independent, model-run tester `membership`. Other players' machines made no step for 200 s.

**Cause.** A timeout suspended the whole rule, and each other machine counted the resulting rejections as its own
faults.

**Fix.** A timeout suspends the rule only for its caller: the machine's owner, or the position if there is none. A
suspended step is deferred, which is no fault. Eight suspended callers suspend all steps of the rule, which bounds the
worker's loss of time.

**Cost.** A rule that always loops takes up to 4 s of a worker's 30 s for steps, instead of 0.5 s.

**Test.** `RuleSuspensionTest.machineTimeoutSuspendsNoOtherMachine`.
