operator-33 has the same cause as [operator-29](operator-29.md), and is described there.

The first fix left two gaps in `cluster down`, both found by its tester. It checked nothing for a worker or gateway, and so stopped the only worker
that the gateways reached. It also lacked the check of the log's metrics that `restart` makes while the other stores run 0.5.0.
Both commands now use the same two checks. `down` still stops the last workers or gateways, because scripts for 0.5.0 do that without `--force`.

A third gap: a partition that one worker could not read counted as lost already, so `down` stopped two of its three stores. The guard now compares before and after for each reader.

**Tests.** `StatusAgreementTest.keepsOnlyWorkerAndGatewayThatReachEachOther`, `PartitionAvailabilityTest`, `StopTurnTest.refusesStoreWhileLogCountsMissingCopiesAndPeersReportNone`.
