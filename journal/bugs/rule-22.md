# rule-22: An OutOfMemoryError on a plug-in's thread restarted the worker without a handover

Left by [rule-18](rule-18.md), and found by a model-run tester on real processes. A rule's background task allocated an array that
exceeded the heap. Each such edit restarted a worker as in a crash, without a rate limit.

**Cause.** Every uncaught `OutOfMemoryError` counted as a failure of the node, although that thread holds none of its state.

**Fix.** It requests the same replacement as a rule's heap fault: with a handover, and at most once in 5 minutes.

**Limits.** No rule is suspended, because the thread's rule is unknown. If a plug-in's thread retains so much that an allocation of the node
itself fails, the worker still restarts at once ([rule-23](rule-23.md)).

**Test.** `PluginThreadHeapIT`, which failed before the fix.
