# store-12: A store with little free space did not resume after a write error

Found by the model-run tester `repair`.

**Symptom.** With 30 MiB free, a store stayed `failing` after 2 s of `EIO`.

**Cause.** A reopen waited for six write buffers of free space, however little was unflushed.

**Fix.** It now needs 4 MiB and twice the size of the write-ahead logs and manifests, or the former amount if that is less.

**Cost.** None measured.

**Tests.** `WriteFailureTest.requiresFreeSpaceInProportionToUnflushedWrites`, which checks the amount; the suite has no small
volume. It fails with the former amount, and the tester's script passes on a real volume.
