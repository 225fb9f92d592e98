# hang-21: With two copies, a read can wait for one of them without a timeout

Suspected by a model that reviewed [store-21](store-21.md). No cluster can have it, so nothing was changed.

**Symptom.** In unit tests with two copies of a partition, a read did not end while one store had stopped applying records but kept its connections, as it does
when its disk hangs. Nor did it end if a store crashed after an answer that was merely outdated.

**Why no cluster has it.** `NodeCounts` has required three chunk stores in every release: in `cluster init`, in `cluster remove` and at each start of a node. A move
replaces a store only by another, so every partition has three. `cluster init --chunk-stores 2` fails with `too few nodes`.

**Attempt.** Counting a store as down after a request had been unanswered for 5 s ended the first wait, and ignoring an answer that lag explains ended the
second. Both were dropped, because they widen the use of an unconfirmed copy and cannot be run on real processes.
