# store-9: Catching up from an audit trail exhausted the heap

Found by the model-run tester `stores`.

**Symptom.** A store that had missed small edits of large chunks exited at three of three starts.

**Cause.** Each of 16 replays loaded all resources of a page before it checked its memory.

**Fix.** A replay loads resource by resource, and writes what it has once it exceeds its share. One replay at a time may
exceed its share, for one record.

**Cost.** Replays read rows singly, and take turns on large chunks; the slowdown was not measured. The resources of one
record must still fit the heap.

**Tests.** `MemoryBoundTest.replayOfSmallEditsWritesWithinBudget`.

The model-run tester `execution` measured a cost, in one run on a busy machine: after small edits of one 3.5 MB chunk, catching up took
22.8 s and wrote 4,885 MiB, against 5.3 s and 297 MiB before.
