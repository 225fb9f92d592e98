# Independent check of the stores' repair and comparison

## Method

The code of repair, comparison, copying and catch-up was read together, and then run on real processes: three replicas of each
group, three stores, a worker and a gateway, with 16 or 256 partitions and 37 MB of bulk-loaded chunks per copy.

Three SDK clients placed about 40 blocks a second in 120 of 240 chunks, and recorded each acknowledgement. Throughout, 40 reads a
second went to single stores through the workers' read protocol, and had to show every block that was acknowledged before the read.
After each case, all 240 chunks were read from each of their stores, and each version had to equal the chunk's number of
acknowledged edits. A case also failed if a node exited, a partition stopped, or a copy was not verified after 60 to 70 s.
A preloaded library made `fsync`, `fdatasync` and `pread` fail with `EIO` for chosen files. The driver is not in the repository.

## Runs

No read was wrong, no version was accepted twice, and no node exited.

| Input | Code | Result |
|---|---|---|
| E1 (flip and truncation, with and without the manifest's copy), E2, E3, E4, E5 (both files), A18, C3 (table, blob, log, manifest) | Before the fixes | All healed; 8,307 edits |
| Random flips, zeroed blocks, truncations, deletions and overwrites of every kind of file: on one store, during a rebuild, with another store down, with two kills during the repair, and in a running store; two stores wiped in turn | Before | 43 cases healed; 31,473 edits |
| The same on a restored world | After fixes 1 to 4 | 27 cases healed; 35,860 edits |
| A flip on every store, in different partitions | Both | One copy replaced on each |
| A dead store replaced while another is damaged | After | Healed |
| All table files of two stores deleted, then the runbook | Both | Edits continued, and nothing was fetched before the choice; healed after it |
| Directories of release 0.1.0: a truncated manifest with three kills during the first start; a store absent; both damaged and absent; random damage | Both | Healed. With one store damaged and one absent, nothing is served until the third returns. |
| All three copies of one partition marked as damaged | After | After a restart of all nodes, edits of other partitions took a median of 86 ms, against 84 without damage on the same overloaded machine. Its own expired after 8 s. |
| 60 simulated seeds | After fixes 1 to 4 | Passed |

In E2, the first series of failed fsyncs hit only the disk probe. The second hit the write-ahead log, and the reopen found the flip.
Clusters of one or two stores need no rule, because the cluster file must list three.

## Findings

| | Finding | Seen | Fix | Test |
|---|---|---|---|---|
| 1 | A damaged copy was deleted because two peers served theirs, although one had the same damage and had not read it yet. With three such copies, the first would have been deleted too. | On processes | Both peers must pass a comparison after the damage was found | `ComparisonTest.keepsDamagedCopyIfPeerHasUndetectedDamage` |
| 2 | Two copies disagree, and the third returns after the log has dropped its records. No peer served the partition, so it could never catch up and decide. | In the code | An unserved copy provides its audit trail, but never reports it as broken | `ComparisonTest.decidesDisputeWithThirdCopyThatIsBehindLog` |
| 3 | A copy from 0.1.0, or one that had differed, was verified alone if both peers were damaged | In the code | It waits for an operator | `ComparisonTest.servesNoMigratedCopyWhoseOnlyPeersAreDamaged` |
| 4 | After a failed reopen or salvage, the next read stopped the store | In the code | Reads wait behind the write that repeats the reopen | `RocksRecoveryTest.readsWaitWhileReopenFails` |
| 5 | `cluster status` said `Edits: being saved` with a partition that had no intact copy | On processes | The log reports such partitions | `RetentionTest.reportsPartitionOfWhichNoStoreHasCopy` |
| 6 | One lost file can damage all 256 partitions, and the runbook needed a command for each. In turn, the choices took 159 s. | On processes | `choose-branch` takes a list, and overlaps them: 12 s | `StoreDamageIT` |
| 7 | A malformed section in the spawn's terrain threw outside any rule, on the worker's event loop | In the code | The search continues in the next chunk | `SpawnSearchTest` |

The first fix has two costs. Each peer reads the partition once more before a repair starts, which was not measured at a large size.
And two damaged copies that are found one after the other now need the runbook, whereas they used to heal if the first fetch
happened to choose the intact peer.

Decoding every section at each read would keep malformed terrain from workers and players. It was rejected without a measurement: it
costs every cold read, and finds no wrong block in a well-formed section.

## Changed tests

- `BrokenRuleTest.assertForkedHistory` is as strict as before. It requires the reason `the history has forked`, which needs the same
  conflict on two independent copies, and the unbroken servers must pass the same scenario. A conflict on one store no longer ends a
  run, but `SeedRun.checkCopies` fails a seed in which copies differ without injected damage.
- The simulator's wrong row is the same for each injection into a partition, so two of them were one fault on two copies, beyond
  the model. Waiting until no store has the row is right.
- `FileDamageTest` checks each partition's rows against their history, and bounds the loss for each kind of file. The two changed
  tests of `RocksRecoveryTest` keep their final assertions.
- `FencingTest.versionMismatchReachesEveryStore` now covers the path from the log to the stores. An attempt in a whole simulated
  cluster failed: the fence entry had been evicted before a restarted worker wrote, so the log accepted the second version.

## Not fixed

- A wrong row with a valid checksum can fork its partition before the next comparison, as that attempt shows.
- A flip in the index or footer of a small, recently flushed table file damages every partition of that store. Two such flips on two
  stores need the runbook.
- A player whose record is in a stopped partition gets retries instead of the reason.
- "Fully replicated" does not wait for the scrub, and follows the stores' reports with a delay.
- Loads are batched by count, so many chunks with megabytes of custom data could exhaust a store's heap. This was not run.
