# operator-14: Status reported saved edits while partitions could not be read

Found by an independent, model-run tester. With two of six stores stopped, `cluster status` printed `Edits: being saved`, and 13 of
20 new players could not edit.

**Cause.** The check predated majority reads. It reported a partition only if it had no copy at all.

**Fix.** The log's status lists each store's intact copies. Status reports the partitions with fewer readable copies than a read needs,
and names their stores. A directory without the administrator's credential has no partition map, and warns if several stores do not answer.

**Cost and limits.** The protocol `log-admin` has version 5. `cluster down` still checks only the lock and log majorities. Stopping
two stores loses no data, and a host's directory, where the command runs, cannot tell which stores share a partition.

**Test.** `ClusterHealthTest.reportsPartitionsWithOneRunningStore`, `countsOnlyIntactCopiesOfRecoveringStores` and
`warnsOfSeveralUnavailableStoresWithoutPartitionMap`, which failed before the fix.
