# operator-12: Running nodes ignored an added node

Found by the independent, model-run tester `origins`. It was a regression of the fix of [operator-10](operator-10.md).

**Symptom.** With an explicit cache size near its limit, `cluster add` succeeded, but no gateway used the new worker.

**Cause.** A new node lowers the next heap of each node on its machine. The heap check then refused the whole cluster file at its reload.

**Fix.** A running node uses such a file, and warns that it could not start again. `cluster add` also refuses a node that causes this on its own machine.

**Test.** `HeapSettingsIT.refusesNodeThatWouldShrinkHeapBelowCache` and `usesAddedWorkerAlthoughCacheExceedsNextHeap`. Both failed before the fix.
