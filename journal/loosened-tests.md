# Tests that were changed after a failure

A model that wrote neither version of these tests compared them.

| Test | As strict? | Action |
|---|---|---|
| `PinningTest`, random routing | No, but 250 ms per player was a wrong limit | Added a 250 ms limit for the crowd |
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

With random routing, 250 ms per player still fails. It is not restored. Three workers pass four chunks and 60 player records
around, and an edit waits for several handovers in lock order. In a run with 250 ms intervals, most players saved an edit in each
interval, and the slowest were about ten times slower than the fastest. Each saved one in every second. That is queueing, and the
guarantee against starvation and livelock has no latency for this test-only routing mode. Shorter queues would be an optimization.

The 1 s intervals still detect a deadlock that the 2 s pin timeout resolves, because such a wait covers a whole interval. They missed
a stall of the whole crowd for less than a second. Now more than half of the players must also save an edit in every 250 ms.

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
`MachineTickTest` and the checker's `exactly_once` [detect one](bug-core-2.md).

## `BrokenAssemblies.breakDeltaPosition` (847dcb06)

The gateway gained a second defense against an older snapshot, so the injected fault had to disable both. The scenario and the expected
invariant are unchanged, and the same scenario must still pass on the unbroken assembly.

## `LogRollbackIT` (4437cbab)

The test now stops the log while no edit is in flight, because a rollback may lose an edit that no store has. That dropped the case of an edit
which the stores have and whose answer is lost. `LogRollbackTest.acceptedRollbackSavesUnacknowledgedEditOfStoresOnce` builds it deterministically, with a resend by the worker, the gateway and the client.

## `WorkerAvailabilityTest` (d310c053)

Gateways stopped resending a blocked edit, so the test no longer had duplicates. It now injects them, with the original limit on the next edit's latency. See also [hang-16](bug-hang-16.md).

## `UndoFaultTest` (5387c8c3)

The test reverts every edit and expects a new world. The workload had gained a rule that its selection omitted. The change added that
rule, so more edits are reverted. Seeds, faults, limits and assertions are unchanged.
