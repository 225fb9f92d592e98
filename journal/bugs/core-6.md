# core-6: edits were saved on a second history of the log

**Found by** an independent, model-run tester, `known`.

**Symptom.** A counter was saved at 40. After two log disks were rolled back, the next increment was saved at 11. With two stores rolled
back too, nothing ever noticed, although the workers and the gateway had kept running.

**Cause.** A new leader accepted batches before any store had reported, and only stores were witnesses.

**Fix.** `HistoryCheck` lets a leader assign positions only after most stores have reported their `LogWitness` in its term. Workers and
gateways send their last position in each epoch, also to a leader whose epoch has decreased. A position that the log lacks stops it.

**Cost.** A log failover takes one more round trip to the stores and one between replicas; this was not measured. A new leader saves
nothing while most stores are down, and `cluster status` names them.

**Tests.** `LogRollbackTest.savesNothingUntilMostStoresHaveReportedToNewLeader` and `logStopsWhenOnlyRunningProcessesKnowLostPositions`.
`logStopsWhenItHasAssignedPositionsOfStoresAgain` built its second history while all stores were cut off, which is no longer possible. It
now cuts off one store, rolls back the others and stops workers and gateways, with the same assertions. The tester's two cases pass.
