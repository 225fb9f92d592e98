# Comparing copies

## Problem

Release 0.1.0 trusted each store's disk. Reproduced on its real processes: player 1 placed 40 blocks, one store restarted,
player 2 placed 40 more, and that store's `MANIFEST` was truncated at a record boundary. Of 16 boundaries, 2 opened without
an error with 41 of 82 state rows. The cluster reported "fully replicated" and served the block as air. Two further edits
were `SAVED`, and both healthy stores exited with `delta is not the next version`. Those data directories are now
`damaged-world-0.1.0.zip`.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

| Question | Options | Choice |
|---|---|---|
| One position | The global marker (flushes all partitions, and evicts a backup's marker); a future position agreed between peers (never reached in an idle log); a marker in one partition | The last. It needs no new feed record. |
| Who judges | The log's leader; each copy | Each copy, from the same reports. The status belongs to the copy's disk, and no verdict has to be delivered. |
| After a delta that does not fit | Halt the partition's feed; freeze the resource | Freeze. A halted copy never reaches a marker, and holds the log's retention. Later deltas are skipped even if their version fits: version 2 of the second branch fits version 1 of the first. |
| Where a stop is kept | Derived from progress reports; replicated state | Replicated. The first design derived it, but a store that was down during the operator's choice would have returned and served the rejected branch. |
| Marking a migrated copy | A flag that the migration writes; the absence of the status row | Absence. No crash can leave a copy trusted by mistake. |
| Third store down | The new copy never counts (the partition stalls, and then blocks); it counts after matching its source | It counts for the log only, and keeps its source's origin, so the two cannot outvote the third later. |

Replacing the odd copy is not enough: a worker may still hold what it read there, and fork the chunk afterwards. The odd
copy therefore stops serving first, and its second marker evicts the partition's fences. Any fork is then before that
marker, where the round sees it while both branches still exist.

A majority is not proof for copies from 0.1.0, where wiping a store copied the loss. Such a loss only lowers versions, so
a migrated copy with more versions than the majority stops the partition instead of being replaced.

## Speed

One thread's CPU time for 10,240 chunks with 20 KB of custom data and stored terrain (257 MB), from RocksDB files in the
page cache, on a machine whose 32 cores were oversubscribed. Each cell lists the passes after the first.

| Step | Milliseconds |
|---|---|
| Hash, terrain in compressed form | 205, 238, 302, 278 |
| Hash, every block decoded | 4,623, 4,969 |
| Read, with a lookup for each key and a new 128 KiB scan of states for each page | 777, 1,247, 1,002 |
| Read, with cursors | 730, 637, 542 |

Decoding costs 20 times as much, so it only confirms a difference. The compressed form is exact when equal, but may differ
between healthy copies with other compaction thresholds. A sum of block hashes relative to the generator would need no
second round, but runs the generator for every edited chunk.

The wrong guess was that SHA-256 would dominate. Reading did: states of bulk-loaded chunks have a few bytes, so each page
of 40 chunks scanned up to 128 KiB of them. Before the cursors, `world compare` took 8.4 to 9.7 s for three copies of
1 GB, with 7 to 9 CPU seconds on a store. The command's start-up is included; `cluster status` took 5.7 s at that load.
With the cursors it took 8.8, 5.6 and 10.5 s, with 9.3 CPU seconds in the first run and 4.8 in the others. That is about
200 MB per CPU second, well below the disk's speed. The rest of the read path has not been profiled.

## Simulation

400 seeds passed with 120 silent gaps and 107 wrong rows, which caused 261 conflicts and 226 replacements. One earlier
failure was in the fault model: a copy with a wrong row was unassigned during the comparison, a second store got the same
row, and the two outvoted the third. The model now waits until no store has the row.

## Tests

| Outcome | Test |
|---|---|
| E1 under the release: damaged copies replaced, only the fork stopped, branch chosen | `DamagedReleasedWorldIT` |
| A delta that does not fit, or an undecodable row, stops no store | `ComparisonTest.replacesCopyThatDeltaDoesNotFit`, `readsAnotherCopyInsteadOfUndecodableRow`, `DeltaValidatorTest` |
| Wrong rows with valid checksums | `ComparisonTest.replacesCopyWithWrongRow`, `comparesOnlyOverdueCopiesAfterRestart` |
| A new copy counts only after a match | `ComparisonTest.countsNewCopyWhileThirdStoreIsDownAndVerifiesItLater`, `givesNewCopyOfWrongSourceNoVote` |
| A fork stops one partition | `ForkTest` |
| The check can fail | `BrokenRuleTest.detectsMigratedCopyThatIsServedWithoutComparison` |
