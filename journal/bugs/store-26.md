# store-26: Changes of the log's leader postponed the replacement of a store

Suspected by a model-run tester, and reproduced in the simulator.

**Symptom.** With a new leader in each `store_replacement_timeout`, a dead store was never replaced.

**Cause.** Only the leader measured silence, and each new one started from zero.

**Fix.** Every replica measures how long the replicated state has had no report of a store. A new leader uses that time once it has missed the store for 2 s itself.

**Cost.** None. A restarted replica still starts from zero.

**Tests.** `RebalancingTest.silentStoreIsReplacedAlthoughLeaderChangesWithinTimeout` failed without the fix.
