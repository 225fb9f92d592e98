# The audit trail as the long log

A replay needs every delta and proof that none is missing. But machine steps must not evict players' entries (B4), and retention
deleted a quiet partition's whole trail (E9). The options below were compared by reasoning, and only the chosen ones were built.

## Two chains

A record mixes players' deltas and machine steps.

- Rewriting old blocks without their machine steps needs background reads and writes of the whole trail.
- Two tables in one column family share blob files, which a few players' blocks would keep alive.
- Chosen: two tables in two families. A machine part holds the offsets at which its runs were removed, so a reader restores the
  record byte for byte. A replay needs both chains; a search by player reads only one.

Players get a fixed three quarters of `audit_bytes`. Lending them the machines' unused share would let later machine steps evict them.

Each block names the key of its predecessor, and the header names the last. Blocks of 0.1.0 have no link, so they are queried but
never replayed, and their loss is neither visible nor repaired. A bulk load sets a position that no replay may cross. Linked blocks
that damage removes are fetched again from a peer.

## Steps that change records

Only a step's deltas of chunks went to the machine chain, so a scoreboard machine evicted players' edits ([store-38](../bugs/store-38.md)).
Copies compare their chains, so the split must follow from a delta's bytes alone, in every release. These were compared by reasoning:

- A new rule in the stores would split one record differently in a mixed cluster, and a store cannot tell at which position the version rose.
- All such deltas in the machine chain: one mob's hit would later leave a gap in its victim's record, at which an undo of older edits stops.
- Chosen: the worker marks a delta for the machine chain (format 3, three more bytes), once steps have used an eighth of the bytes of its players' edits.
  Light use keeps whole histories, and heavy use shortens the players' retention by at most a ninth.

A search of a player's or named record now reads both chains. Only the undo's journal, which no step writes, still needs one.

A third chain for steps without an owner would protect a thief's conveyor steps from the thief's water. It was not built: the thief's own
entities may write more than an area's water (200 against 128 KiB/s), so the bound would not improve.

## Gaps in a record's versions

Marking only the heavy use was thought to make gaps rare, but one thief can use up a worker's credit ([store-43](../bugs/store-43.md)).
The undo must know which keys the expired steps wrote. These were compared by reasoning:

- Compare the present value with the edit's: it would revert over steps that changed a value and changed it back.
- Keep each key's first overwrite in the players' chain: a worker forgets those keys with the lease, so a scoreboard that two workers
  write would evict players' edits again. So would steps that use new keys.
- One version per key in the record: removed keys would accumulate without a bound.
- Chosen: one version for each of 256 hash buckets, under `wildhearth/undo/write/v1/`. A collision only refuses a reversal.
  That prefix is already hidden from rules, and survives an erasure and a record's removal.

The versions explain only gaps of the machine chain. So the undo uses them only if no store that answers reports a loss in the players' chain since the edit.

## Retention

Segments were cut by their own size and deleted in the order of their first block. A quiet partition had one segment, which was the
oldest of all. Ordering by the last block alone would keep that partition's old records for ever. Now all partitions end their
segments together, 16 times per limit, and the lowest last position goes first. Positions, unlike a store's clock, survive a copy.

A copy fills blob files by partition instead of by age, so a file stayed until its newest record expired. Blob garbage collection
would rewrite the live trail repeatedly. Instead a file has a sixteenth of a partition's share, the records get 7/8 of the limit,
and the keys are compacted when the files exceed that. Files have at least 64 KiB, so a limit below 1 MiB per partition can be exceeded.

| Row | Test |
|---|---|
| E9 | `AuditTrailTest.retentionDeletesOldestRecordsAcrossPartitions`, `RocksRebuildTest.auditFilesStayWithinLimitWhileCopiedRecordsExpire` |
| B4 | `AuditTrailTest.machineStepsEvictNoPlayerRecord` |
| Links | `CatchUpTest.blocksOfFirstFormatAreReadableButNotReplayed`, `damagedAuditBlocksAreFetchedFromPeer` |
