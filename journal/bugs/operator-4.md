# operator-4: Exports did not reach crashing pods, and removed nodes stayed ready

Found by an independent, model-run tester, without a script.

**Symptom.** `install-exports.sh` failed at a crash-looping pod and skipped all later hosts. A removed store still
counted toward the disruption budget.

**Cause.** Only the node's container had the volume after initialization, and the script exited at its first error.
Readiness ignored the node list.

**Fix.** Each pod has an idle `install-export` container. The script continues after a failure, keeps that export, and
exits with 1. `/ready` is 503 for a retiring or unlisted node.

**Cost and limits.** Each pod requests 16 MiB more. No pod was run, and no API server has checked the new container.

**Test.** `InstallExportsTest` (with a mock `kubectl`), `ManifestsTest` and `OperationsPortTest.isNotReadyAfterRemoval`.
