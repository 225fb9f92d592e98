# backup-7: A repeated export kept a loaded store from starting

Found by the independent, model-run tester `backup`.

**Symptom.** After a second export into the same directory was copied to the hosts, a store refused to restart and asked
for `backup load`.

**Cause.** The output still held `pending-restore`, which blocked a start whatever the data directory contained.

**Fix.** The marker applies only to an empty data directory, and goes with other leftover initial state. The export does
not delete it, because it cannot know that the output was installed.

**Cost and limits.** None.

**Test.** `RestoredClusterIT.restartsLoadedStoreAfterFirstExportIsCopiedAgain`.
