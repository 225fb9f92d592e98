# store-11: `world compare` did not end while a disk was full

Found by the model-run tester `repair`.

**Symptom.** The command still showed 0 of 6 partitions after 150 s.

**Cause.** A copy hashes a snapshot that follows a flush. A round timed out its peers, but waited for its own job without a
limit.

**Fix.** A round leaves out its own copy after 30 s without progress, as it does a peer. A store whose writes fail or have
stalled starts no round, and reports its copies as undecided.

**Cost.** None measured.

**Tests.** `ComparisonTest.endsWithoutCopyWhoseDiskIsFull`.
