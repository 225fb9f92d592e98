# rule-13: A blocked registration disabled later deployments

Found by the independent, model-run tester `runbook`.

**Symptom.** After one `registerRules` had blocked, each deployment and rollback failed with "no response".

**Cause.** One thread registered all versions, without a timeout.

**Fix.** Each registration has its own thread, which is interrupted and abandoned after 100 s.

**Cost and limits.** A slower registration is refused, also at start-up. A thread that ignores the interrupt remains
until the worker restarts.

**Test.** `DeploymentFaultsIT.deploysAndRollsBackWhileEarlierRegistrationBlocks` and
`PluginRegistrationTest.refusesAndInterruptsRegistrationAfterTimeout`.
