# rule-14: A rollback failed after every worker was replaced

Found by the independent, model-run tester `runbook`. `plugins rollback` failed with "no worker has the plug-ins".

**Cause.** A new worker fetches only the active version, so the previous one left the cluster with the last old worker.

**Fix.** That of [rule-8](rule-8.md): the lock replicas keep the previous version too.

**Test.** `DeploymentFaultsIT.rollsBackAfterAllWorkersAreReplaced`.
