# backup-28: A restore onto the original hosts ran other plug-ins

Found by an independent, model-run tester. After a restore to before a faulty deployment, the workers ran the faulty version, or a
plug-in that an earlier deployment had removed.

**Cause.** The restored world had no rollout, so each host's `plugins/` applied, in which a copy of the export had merged the restored jars
with the original's. If those conflicted, a worker fell back to the last activation in its old data directory.

**Fix.** [rule-19](rule-19.md) restores a deployment as one, which fixes the tester's cases. A world without a deployment, or
from a backup of 0.2.0, still depends on `plugins/`. Its exports now name the expected version in `restored-plugins/`. Until a
worker of the host has started with it, workers refuse any other version. A restored world also has an activation log of its own, so
the original's entries can neither select a worker's jars nor date a deployment in a backup.

**Cost.** To start such a world with other jars, change them before the export, or after the first start.

**Test.** `DeploymentFaultsIT.refusesJarsOfOriginalHostAfterRestoreWithoutDeployment`, which failed with only the fix of rule-19.
