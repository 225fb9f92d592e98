# Two exports to one file both succeeded

Found by an independent, model-run tester. The command checked for the file at its start, and replaced it at its end.

**Fix.** `DurableFiles.createFile` publishes the file with a hard link, which fails if the name exists. Without hard links, a short window remains between a last check and the rename.

**Test.** `RoundTripTest.keepsAFileThatAppearsDuringTheExport`.
