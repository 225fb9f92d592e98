# backup-5: Stores added before the first start hid a restored world

Found by the independent, model-run tester `backup`.

**Symptom.** After `cluster add` on a restored directory that had never run, partitions stayed unserved.

**Cause.** The restore and the log each computed the first partition map, from different versions of the cluster file.

**Fix.** The restore writes its map into the initial state of the log replicas and of each waiting store. The log starts
with it, and moves copies as usual. `backup load` uses it too.

**Cost and limits.** None.

**Test.** `RestoredClusterIT.servesWorldAfterStoresWereAddedBeforeLoadAndFirstStart`.
