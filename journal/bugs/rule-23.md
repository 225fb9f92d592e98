# rule-23: A plug-in's background tasks that retained memory terminated the workers

Left by [rule-22](rule-22.md), and found by a model-run tester on real processes. A rule's executor tasks added to a cache without eviction.
Both workers exited instead of restarting, and no edit was answered until an operator started them.

**Cause.** The replacement logged, read `/proc` and linked `execv`, all of which allocates. It relied on a released reserve, which the plug-in's
next task took first.

**Fix.** A worker prepares the command line and the system calls when it starts, so the replacement needs no heap, and it continues if logging
fails. It also follows an `OutOfMemoryError` that another exception wraps, and any failure of a node's thread once a plug-in's fault has
requested a replacement, because that error can leave a class unusable.

**Limits.** A worker that cannot allocate cannot hand over, so this restart is like a crash and has no rate limit. Its log line can be lost.
Without `close_range` (Linux 5.11), listing the open descriptors still allocates.

**Cost.** A worker links two C functions at its start; not timed.

**Test.** `PluginThreadHeapIT.replacesWorkerWhileThreadOfPluginRetainsAllFreeMemory`, which failed before the fix.
