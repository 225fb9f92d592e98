# rule-27: A rule that releases its memory late exhausts the heap repeatedly

A regression of the third fix of [rule-25](rule-25.md), found by a tester on real processes.

**Symptom.** A faulty rule kept its arrays in a cache with an expiry of 2 s. One player caused 22 faults in 100 s, against 4 without the cache,
and a bystander waited up to 0.5 s.

**Cause.** `HeapSuspension` took every delayed recovery as proof that other code had held the memory, restored the full limit, and so resumed the caller.
A rule's own timer releases memory in the same way.

**Fix.** Only a rule's first fault in a process is excused. After a later one, a delayed recovery is treated like an immediate one:
the caller stays suspended, and the others have the short limit. The cache therefore costs one more fault than the same rule without it.

**Limits.** A correct rule that meets another plug-in's full heap twice has the short limit, and its second caller is suspended, until the worker's replacement,
which the first fault has already requested.

**Test.** `HeapSuspensionTest.restrictsRuleThatExhaustsHeapRepeatedly`, which was an expected failure. The run on real processes was not repeated.
