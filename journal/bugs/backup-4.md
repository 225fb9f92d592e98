# backup-4: A refused start deleted the restored data

Found by the independent, model-run tester `backup`.

**Symptom.** On hosts that still had the original's `data/`, the first start of a restored cluster was refused, and
`bootstrap/` was gone afterwards.

**Cause.** `lockDataDirectory` deleted the initial state whenever the data directory had any file.

**Fix.** The node deletes leftover initial state only once it has identified the data as its own. A first start on a
directory with unrelated files, which lost the state in the same way, is refused.

**Cost and limits.** None.

**Test.** `RestoredClusterIT.keepsRestoredDataIfStartRefusesDataDirectory`.
