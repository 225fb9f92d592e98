# Tests that were changed after a failure

A model that wrote neither version of these tests compared them.

| Test | As strict? | Action |
|---|---|---|
| `PinningTest`, random routing | No | Tightened from 1 s to 500 ms per player, with 250 ms for the crowd |
| `bench`'s drain | No | Restored |
| `bench`'s slow readers | No, but the scenario format requires the exemption | None |
| `ReadinessTest` | No | Restored two cases; two assertions contradict the documented behavior |
| `DataUsageTest` | No | Restored |
| `PromisesIT` | It lacks two checks | Both are in the simulator |
| `BrokenAssemblies.breakDeltaPosition` | Yes | None |
| `UndoFaultTest` | Yes | None |
| `LogRollbackIT` | No | Its lost case is in the simulator |
| `WorkerAvailabilityTest` | No | Restored |

## `PinningTest.crowdNeitherStarvesNorLivelocks`

Random routing is a test mode, in which three workers pass four chunks and 60 player records around. Its limit per player had gone from 250 ms to 1 s.
An edit that held one pin could not pin its next lease once that was revoked, even while its worker still had it, and so waited for another round of handovers per chunk.
Edits that were waiting at a revocation may now pin. Before that, 14 of 16 intervals of 250 ms had players without a saved edit.

The original test then passed with its own seed, but 7 of 20 seeds still had such an interval, so any change of timing could fail it. Letting later edits use
the gathered leases too left 5 of 20, and was dropped. The rest is the nested wait that locking in order implies.
The limit is therefore 500 ms, which fails without the change, and more than half of the players must save an edit in every 250 ms. **250 ms per player is not restored.**

## `bench`'s drain (4ee59aca)

Waiting longer was right: views that were recorded while edits were pending showed false violations of convergence. But the change also
let a run pass whose backlog lasted up to 320 s, if its scenario had no limit on failed edits. A drain of over 40 s is an error again
(`slow drain`), and the shards still wait, so that the invariants are checked. `DrainWaiterTest` checks both limits.

## Slow readers and `failed_fraction` (2838ad79)

The specification of scenarios says that latency and failure limits omit slow readers. A bot counts an edit as failed after 10 s,
including the time for which it leaves the reply unread, so that count does not judge the servers alone. The report has it in
`omitted_clients`. Every edit of a slow reader must still get its outcome: the invariants and the drain, now again 40 s, include them.

## `ReadinessTest` (f969575b)

The commit changed what readiness means, because the old detector missed an outage on real processes. The new test lost more than that required:

- No case had one stalled worker, or workers that answer only pings. Both are back, and pass.
- Readiness was sampled each second instead of every 100 ms. That is restored.
- The old test required a gateway to stay unready without players, and ready while its only request waits. Both contradict
  the documented rule, and the new test asserts that rule's results instead.

## `DataUsageTest.changesRadiusWithoutResendingHeldChunks` (eec7e6de)

The old test was wrong: its second player sent nothing, and was disconnected while the view loaded. The replacement waited 1 s instead of 3 s
for duplicate snapshots, and no longer checked that exactly this player is shown afterwards. The player now sends a move each second.
Both assertions are back, and pass.

## `PromisesIT`

A limit of 200 ms in real time would fail at random on a shared machine. `VisibilityDelayTest` asserts it on the simulator's clock, for
each of 960 edits and 16 viewers on two gateways, with both routing modes. It omits CPU time, which only the scenarios' visibility limits cover.

`PromisesIT` still cannot see a repeated machine step, since a conveyor's step conserves items and clients do not receive its tick.
`MachineTickTest` and the checker's `exactly_once` [detect one](../bugs/core-2.md).

## `BrokenAssemblies.breakDeltaPosition` (847dcb06)

The gateway gained a second defense against an older snapshot, so the injected fault had to disable both. The scenario and the expected
invariant are unchanged, and the same scenario must still pass on the unbroken assembly.

## `LogRollbackIT` (4437cbab)

The test now stops the log while no edit is in flight, because a rollback may lose an edit that no store has. That dropped the case of an edit
which the stores have and whose answer is lost. `LogRollbackTest.acceptedRollbackSavesUnacknowledgedEditOfStoresOnce` builds it deterministically, with a resend by the worker, the gateway and the client.

## `WorkerAvailabilityTest` (d310c053)

Gateways stopped resending a blocked edit, so the test no longer had duplicates. It now injects them, with the original limit on the next edit's latency. See also [hang-16](../bugs/hang-16.md).

## `UndoFaultTest` (5387c8c3)

The test reverts every edit and expects a new world. The workload had gained a rule that its selection omitted. The change added that
rule, so more edits are reverted. Seeds, faults, limits and assertions are unchanged.

## `EntityObserver`'s final check

Seed 7361044 failed with a stale entity. 60 ms before the check, the gateway had moved a partition to another store, whose snapshots were one version ahead. Those chunks are
rightly stale until the other partitions reach them, and the gateway had already reported them as current again. The first guess, a repeated fetch of an unchanged chunk, was wrong.

The check now waits while a view has been stale for less than 1 s, as it did after a login. Its assertions are unchanged. With a gateway whose chunks never settle, 3 of 16 seeds fail.

## Tests that follow a changed product

A model that wrote neither version judged these weaker than before. No change of a test alone restores them.

| Test | No longer checked | Reason |
|---|---|---|
| `MajorityReadTest`, two copies with one paused | A read within 300 ms; the limit is 6.3 s | That fallback was [store-21](../bugs/store-21.md). |
| `HandshakeSchedulerTest` | Other addresses start handshakes while a flood exceeds the queue | Closing the flood's connections failed logins behind a proxy: [access-7](../bugs/access-7.md). |
| `ContinuousBackupTest` | Edits are saved while their plug-ins are unknown | That was [backup-27](../bugs/backup-27.md). |

## `RocksRecoveryTest.repairsDamageFoundWhileServing`

It failed in most runs on a busy machine with `marker is unknown`. The test damages all files after the scrub, so its final export, or a compaction during it,
can find more damage. That repair reopens the database and ends the export's snapshot; one run showed the count of repairs rising from 9 to 10. The export
is now repeated only after that error, if that count has risen, and at most once per damaged file. A wrong result still fails at once.
A model that wrote neither version asked for those bounds.

## Tests that changed with the last fixes

A model that wrote neither version compared them.

| Test | As strict? | Action |
|---|---|---|
| `MajorityAuditTest`, the expected failure of [store-28](../bugs/store-28.md) | No, but the old test was wrong | The new one now requires the exception as the direct cause, as `ContinuousBackup` does |
| `PluginLoaderTest.preventsFurtherAllocationByRuleThatHasExhaustedTheHeap` | No: its rule now retains 256 MiB instead of nothing | Added `SmallHeapTest` |
| `PluginLoaderTest.abandonsUninterruptibleCallAndIgnoresWhatItDoesLater` | Yes: another player's edit first loads the classes, and the faulty call is still isolated | None |
| `PluginLoaderTest` and `RollbackStoresTest`, the expected failures of access-10 and store-24 | Yes: the same bodies must now pass | Added an expected failure for [the rest of store-24](../bugs/store-24.md) |
| `MajorityAuditTest.writeWrongBlock`, `WildhearthClientTest`, `ScriptedWorld` | Yes: the same setup moved into shared methods | None |
| `PluginThreadHeapIT` | Yes: the old case runs the same statement | None |
| `DeploymentFaultsIT` | Yes: with fault injection, a killed node also loses its unsynced writes | None |
| `CustomDataTest`, `UnavailablePartitionTest`, `InMemoryWorld`, two microbenchmarks | Yes: they follow changed signatures, or gain an unused default | None |

**store-28.** The old test demanded records of which one independent copy is reachable. A reader cannot tell that state from the one in which
`reportsRecordAsMissingIfItsTwoSourcesDiffer` demands a refusal, so both could never pass. The new tests require that the backup continues, and that the same records arrive
once the store returns. They do not require that the moments in the gap are restorable before that. One tests the stores and one the backup with a fake source, so
neither covers `AdminSession`, which must pass the exception on as the cause.

**rule-20.** The old test suspended everyone after a fault that retained nothing, which was [access-10](../bugs/access-10.md). The new one retains twice the
permitted growth, and no test reached the bound on total usage. `SmallHeapTest` has a case for each bound. With the growth bound doubled, or the other removed,
the edit that its case requires to be rejected was saved.

**`BlockedWorkerIT.rejectsEditThatFillsTheHeapAndReplacesItsWorker`** is unchanged. It failed in one of three runs on 32 cores with a load average of 55 to 200, with `rule is suspended after exhausting the heap`.
Both workers had run the edit, so its first rejection was not committed, and a later attempt met the suspension. The likely cause is an expired session:
collections paused one worker for 1.6 s, and the session term is 1.5 s. The recovery check of access-10 took 0.9 s of that. In the least loaded run, the figures were 0.41 s and 0.25 s.

## The testers' scripts

These need a correction for version 0.3.0. A model that wrote none of the corrections found them as strict as the originals.

| Script | Correction |
|---|---|
| `backup/WorldDump.java` | `exportPage` takes a voter: `(pages, _) -> Optional.of(pages.getFirst())`. |
| `rules/driver/Cases.java` | `createBid` sends both halves of the 64-bit auction id. |
| `history/run` | `history-stores` omits the removed setting `worker.partition_check`. |
| `access/guards.py` | `http-endpoints` requests an undo preview with `minutes`, which replaced `since` in the console's internal interface. |
| `core/cases.py` | The deposed-leader cases restore the link and inject their fault again, up to five times, if the transfer is refused. |
| `stores/harness.py`, `repair/harness.py` | `verify_stores` and `verify_audit_trails` stop each store in turn, instead of the two others. |
| `repair/cases.py` | `old-rows-on-two-stores` does the same. `audit-repair-with-retention` compares a read without store 1 with one without store 0. |

Seven other calls of `run_on_store` in `repair/cases.py` still pause two stores, which majority reads refuse, so those cases may not reach their fault.

The `history` cases failed their final check of nearby players in two runs, and are unchanged. In the run that was analyzed, each of the 17 missing pairs
had a player whom a redirect had moved less than 0.8 s earlier, while restarted gateways were filling. A client's set is chosen once a second,
as in 0.2.0, and the check assumes that nobody moves at that moment. No position was wrong.
