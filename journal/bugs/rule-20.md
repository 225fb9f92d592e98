# rule-20: A rule that retained memory ran on after exhausting the heap

A regression of [access-10](access-10.md), found by a model-run tester on real processes. Ten players each sent one edit whose rule added
arrays to a static list. The heaps of both workers were exhausted repeatedly, sessions expired, and other edits waited for up to 14 s.

**Cause.** After a heap fault, other callers ran with the short limit, which bounds processor time but neither allocation nor collector pauses.

**Fix.** A heap fault suspends the rule for all callers until the worker is replaced, unless a collection shows that the memory is free again.
With that check, every run of the tester's script had one heap fault, and no session expired.

**Cost.** Other players' edits of such a rule are rejected meanwhile.

**Test.** `PluginLoaderTest.preventsFurtherAllocationByRuleThatHasExhaustedTheHeap`, which failed before the fix. Its rule retains 256 MiB.
`SmallHeapTest` covers each of the check's two bounds.
