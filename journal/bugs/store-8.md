# store-8: A second bulk load exhausted every store's heap

Found by the model-run tester `repair`.

**Symptom.** A load over 160 chunks of 3 MiB stopped all stores, again at each start.

**Cause.** A step loaded and pinned the custom data of all its chunks, only to find that it must skip them.

**Fix.** A step reads only the size, and pins only the empty chunks that it fills.

**Cost.** None measured.

**Tests.** `MemoryBoundTest.bulkLoadPinsNoChunkThatItSkips`.
