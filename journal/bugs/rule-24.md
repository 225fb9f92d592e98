# rule-24: Deploying the deployed jars again ended no suspension

Found by a model-run tester on real processes. After a rule's timeout or heap fault, `plugins deploy` with unchanged jars reported success, and
the rule stayed suspended.

**Cause.** An equal version started no rollout, so workers kept the loaded rules that hold the suspensions.

**Fix.** Every deployment starts a rollout. One of the deployed version keeps the version to which a rollback returns.

**Cost.** A repeated deployment pauses edits like any other.

**Test.** `DeploymentFaultsIT.startsRolloutOfDeployedVersionAndKeepsPreviousVersion`, which failed before the fix.
