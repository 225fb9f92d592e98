# backup-17: No node synced `terrain.jar`

Found by the independent, model-run tester `runbook`.

**Symptom.** A trace of a new host showed no sync of the copied jar, without which no node starts after a power loss.

**Cause.** `listCopiedFiles` omitted it.

**Fix.** It is in that list.

**Cost and limits.** None.

**Test.** `ClusterDirectorySyncTest.syncsTerrainJar`.
