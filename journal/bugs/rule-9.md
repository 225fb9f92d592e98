# rule-9: Refused jars kept a worker from starting

Found by the independent, model-run tester `rules`.

**Symptom.** After a refused deployment from `plugins/`, a killed worker did not start, although another version was
deployed.

**Cause.** A worker always loaded `plugins/` first, and `cluster restart` always checked it.

**Fix.** If `plugins/` is unusable, a worker starts with the stored version that it activated last. If it has none
and the lock service confirms a deployment, it starts without plug-ins and fetches the deployed version.

**Cost and limits.** A worker with unusable jars, no stored version and no lock leader refuses to start, after 30 s.

**Test.** `DeploymentFaultsIT.ignoresDamagedPluginDirectoryAfterDeployment`.
