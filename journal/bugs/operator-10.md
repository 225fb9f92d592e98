# operator-10: A cache above the heap left a restarted store down

Found by the independent, model-run tester `operations`.

**Symptom.** With `cache_bytes` above the heap, status gave no warning, and `cluster restart` stopped a store that could
not start again.

**Cause.** Only a starting node compared its settings with its heap. The same held for too small a
`jvm.memory_limit_bytes`.

**Fix.** `HeapCheck` also runs at each reload, and before `cluster restart` stops any node. There it uses the heap that
the new file would give the node, so one edit can raise both the cache and the heap.

**Cost and limits.** The command does not see a memory limit that only the node's control group has.

**Test.** `HeapSettingsIT`.
