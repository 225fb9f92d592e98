# hang-4: nodes without stores kept their players and areas

**Found by** the independent, model-run testers `history` and `known`.

**Symptom.** A gateway that reached no store showed a frozen world. A worker that reached no copy of one partition kept its areas, and their
edits expired. `cluster status` reported neither.

**Cause.** A gateway judged itself only by its requests to workers. A worker reported its storage as reachable while any store was connected.

**Fix.** Both count the partitions that they cannot read (`StoreReachability`), and name the missing stores as a problem.

- A worker sends that count with each session request. It has a session only while most workers lack at least as many partitions.
- A gateway releases its players if a worker reaches all partitions meanwhile, so an outage of the stores disconnects nobody.

Random link cuts showed three more cases. A gateway without stores and without requests never noticed that it reached no worker either. A gateway
without a lock leader kept its players if its last placement was empty. A store that was cut off from the log counted toward a
majority; such a store now says so.

**Failed attempt.** A stale store was to refuse the reads that waited for it. It answered those without a minimum position, with old contents.

**Cost.** A silent link is noticed by the transport's timeout, so areas move after about 7 s and players after about 10 s. Three protocols
between nodes have new versions.

**Tests.** `BrokenLinkTest.gatewayWithoutStoresIsNotReady`, `gatewayWithoutCurrentCopyReleasesPlayersAndNamesStores` and
`workerWithoutOnePartitionLosesItsAreas` fail without the fix. `workerWithOneCurrentCopyLosesItsAreas` covers the stale store, and
`outageOfOnePartitionKeepsPlayersAndAdmitsRestartedWorkers` the outage. See also `RandomLinkCutTest`.
