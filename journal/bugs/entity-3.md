# An entity's failing rule is never suspended

**Open.** Found by an independent, model-run tester. `EntityTask` ignores whether a rejection is a fault, so the rule runs in every period. No fix was tried yet.

**Test.** `EntitySchedulingTest.suspendsAnEntityWhoseRuleKeepsFailing` is an expected failure.
