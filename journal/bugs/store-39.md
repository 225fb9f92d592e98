# store-39: a store that its own data has filled does not resume with the documented free space

**Open.** **Found by** an independent, model-run tester. Edits filled a volume of 200 MiB. With 46 to 81 MiB free again, over ten times the documented need, the store was still failing after 90 s.

**Cause.** A compaction runs out of space first. Each reopening after that adds a file to level 0 and repeats the compaction, until RocksDB stalls writes.
`AuditFiles.limitSize` then blocks the write thread in `compactRange` until the whole compaction fits. `computeRecoveryBytes` does not count that space.

Not tried: reopening without automatic compactions until they fit, and compacting outside the write thread.

**No test yet.** It needs a volume on which a flush succeeds and a compaction fails, which takes a mount, and the hang depends on the timing of RocksDB's threads.
