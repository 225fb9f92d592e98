# rule-20: A rule that retained memory ran on after exhausting the heap

A regression of [access-10](bug-access-10.md), found by a model-run tester on real processes. Ten players each sent one edit whose rule added
arrays to a static list. The heaps of both workers were exhausted repeatedly, sessions expired, and other edits waited for up to 14 s.

**Cause.** After a heap fault, other callers ran with the short limit, which bounds processor time but neither allocation nor collector pauses.

**Fix.** That part of access-10 is undone: a heap fault suspends the rule for all callers until the worker is replaced.

**Cost.** access-10 is open again for heap exhaustion.

**Test.** `PluginLoaderTest.preventsFurtherAllocationByRuleThatHasExhaustedTheHeap`, which failed before the fix.
