# hang-38: one chunk of moving entities stopped all logins

**Found by** an independent, model-run tester.

**Symptom.** With 1,024 steering entities and 1,900 machines in one chunk, stores applied a quarter of what was committed, and fell behind for all partitions.

**Cause.** Each delta of an entity rebuilt the chunk's whole listing in the machine index. Nothing slowed steps while stores lagged.

**Fix.** `EntityTable` counts its travelers as they change, so a delta finds in constant time whether the index changes. A changed listing is rebuilt
only for a reader or a checkpoint. The owner's steps also have a budget, and yield to lagging stores ([step limits](../design/step-limits.md)).

**Result.** Distant logins took 0.3 s during the case, where they had timed out.

**Cost.** None on stores. Rows and digests are unchanged.

**Test.** `ApplicationCostTest` compares a store's allocations per byte for every type of mutation, at sizes n and 16n of the delta and of the chunk.
Without the fix it fails for `SetEntity`, `SetEntityMotion`, `SetMachine` and `SetBlockUpdate`.
