# An undo of large values crashed

Found by the independent, model-run tester `runbook`. With 130 rewrites of a value of 300,000 bytes, `--apply` failed with `message is
too large`.

**Cause.** A step was limited by counts, and not by bytes.

**Fix.** A step takes further edits only up to 2 MiB.

**Test.** `UndoLocationsTest.revertsValuesThatTogetherExceedTheSizeOfAMessage`.
