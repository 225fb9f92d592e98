# Design review

A model that wrote none of the code read it for structure and correctness, read every page of `docs/`, and checked five
tests that had been changed after a failure. It ran unit and simulator tests, and no real cluster.

## One edit, from socket to disk

The path read was the gateway's login, edit window and routing; the worker's queues, scheduler, leases and commit
pipeline; the engine and the player rules; the commit log's fences, sessions, retention and feed; and the store's feed
and checkpoints. It showed no way to lose or duplicate an edit. Raft's internals, the lock service's state machine and
the delivery of views were not read.

No module depends on a higher one, and there is no cycle. Byte formatting and polling were expected to be duplicated,
and were not.

| Finding | Change |
|---|---|
| Settings had six time suffixes and three size units. Some errors, and `consensus.md`, gave Java names that the file refuses. | Every time is a duration with a unit, and every size is `_bytes` with an optional unit. |
| Ten settings records validated ranges in five ways. | `runtime.config.Ranges` |
| Four launchers repeated the JVM path and options. | `JavaCommand`; each process keeps the same options |
| `world census`, `world generate` and `bench` built their own store clients. | `AdminSession`. The census now waits 30 s for its marker instead of 15 s. |
| `ArchitectureTest` ignored the eight packages above the servers. | It covers them. |
| Five unused methods, five vague method names and a duplicate Maven dependency | Removed or renamed |

One suffix such as `_ms` for all times would have been a smaller change, but the values range from 1 ms to 30 days.
Scenario files keep their own `_s` and `_ms` fields.

Left as they are:

- `WorldSettings` has its own range check, since `world` is part of the plug-in API and must not depend on `runtime`.
- The lock and log clients each had a `LeaderConnection`, until [a later protocol change](failover.md) merged them.
- `RocksRowStore` deletes directories itself, because it needs the checked exception.
- The console, the evidence collector and `compare` build their own clients, since they are asynchronous or read every copy.
- Each server's tests have their own simulated cluster fixture.
- A trade offer to an unused player id created a small record that was never deleted. Such offers are now rejected.

## Caveats in the docs

| Caveat | Verdict |
|---|---|
| "Never change" the `world` section | A fault. Only stores checked all of it, and the log checked two fields if it had a snapshot. By reading, a worker with another `partition_count` would file deltas under the wrong partitions. `cluster init` and `cluster export` now write `world-identity`, and nodes and commands refuse a difference. A directory without that file is not checked. |
| Commands do not keep the cluster file's comments | A fault: `cluster add` deleted an operator's notes. Comments now stay on their fields, or move to the end if the field is gone. |
| Keep `revocation_timeout` "above" the edit deadline | Both default to 8 s. A pin starts before the revocation that it delays, so equal values leave a window of about one tick. It costs a session and no data. The text now says "not below". |
| Give the 999 guest ids to no player | Kept. Nothing enforces it; using them needs the console's access key. |
| A backup is not encrypted; a worker without a plug-in rejects its actions; a rule must not block | Kept: an owner-only directory, a clear refusal, and trusted code. |
| `force-rejoin`, `lease_only`, `bench --dir`, `--world-cache` | Not defaults. |

The fault table stood on two pages and now stands on one.

## Tests changed after a failure

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `FaultInjectionTest.deliversHeldMessageAndCloseAfterHeal` | Yes. It tests an orderly close, but unread input made the kernel send a reset. | Yes, with one more assertion. The docs now say that resets pass an injected partition. |
| `StudioIT.reportsTrimmedAuditTrail` | Yes. A search of the snapshot from before the trim has every record, and rightly says that it is complete. | Stricter: each poll asserts that records are missing exactly when a trim is reported. |
| `PinningTest.crowdNeitherStarvesNorLivelocks` | Only for `routing: random`, where edits queue for several handovers. Over 4 s the longest wait was 800 ms, and the slowest player saved 8 edits. The limit of 1 s is below the 2 s pin timeout, so it still finds a deadlock. | **No.** The 1 s also applied to the default routing, whose longest wait was 90 ms. That case has 250 ms again. |
| Shards wait for repair before their final views | Yes. They recorded views while edits were pending, and ignored their own timeout. | Yes. That timeout now invalidates the run, and viewers still get only 3 s to converge. |
| `WildhearthClientTest` | It had the former default in its constants. | **No.** Setting 3 s left the shipped 6 s untested. It now uses the default, and requires the close within 500 ms of it. |

This review changed one failing test itself. `ChunkViewTest` expects eviction at 128 MiB, but the default cache became a
third of the heap. Its fixture now sets 128 MiB, and no assertion changed.

## Second review: the speed work after 823ed63

Another model that wrote none of the code read the production changes since `823ed63`, the names and comments of the new
tests, and every page of `docs/`. It followed one edit through the changed code: `WebSocketConnection`, `WorkerLink`,
`PlayerQueues`, `ActionTask`, `CommitPipeline`, `BatchWindow`, `FollowerProgress` and `RecordPages` to `Checkpointer`, and
back through `FlushScheduler`, `ThreadBridge` and `TlsWriter`. That showed no way to lose or duplicate an edit.

| Finding | Change |
|---|---|
| Three classes in two modules linked C functions. Five in three modules set a thread priority, and a fourth module had the JVM options that give it an effect. | `runtime.os`, with `CLibrary` and `BackgroundThreads`. Bots, like nodes, now get those options only on Linux. |
| `cluster.lock` and `cluster.placement` imported each other. `ArchitectureTest` compared only top-level packages. | `LoadReport` moved to the protocol that carries it. The test now refuses cycles between subpackages. |
| `GroupPartitioner` held two algorithms, of which only one has state. | `GroupMerger` and `GroupSplitter` |
| `ShardProcesses` also sized the load, and `PartitionManager` also limited the copy rate. | `ShardSizing` and `CopyThrottle` |
| The edit protocol's ping and its answer were unnamed empty lists in three classes. | `Requests.PING` and `Replies.READY` |
| One overload served only a test. Six names and several comments used everyday words, such as `onFirstTurn`. | Removed or renamed |

Simulator seeds 0 to 499 gave the same trace hashes before and after these changes. A hash covers the time of every event
and the bytes of every message. Speed was not measured; the code that runs per edit changed only in names. One run of
`smoke.yaml` on 6 cores held all 14 invariants, but was invalid for a generator lag of 8.8 ms; it had no baseline run.

A search for repeated lines found no repeated logic in production code. The real duplication, in the first row above,
shared too few lines to be found that way.

Reading also found three small faults, which [were fixed](library-review.md): `world generate` left a store at full speed
for later repairs, a low snapshot rate limit was exceeded, and an oversized port range gave an unclear error.

Left as they are:

- Five classes read different files under `/proc`, and have no parsing in common.
- Collector thread counts and the compilers' priority are set in shared options and then overridden; the last option wins.
- `bin/wildhearth` repeats the JVM options of `bots`, because it selects them before any Java code runs.
- `DeltaCodec`, `ReceivedFrame`, `OutputBatch` and `TlsWriter` bypass a derived codec, Protobuf and Netty for speed. They
  run for every edit or frame. Tests compare the first two with the code that they bypass.
- `ActionTask` also decides redirects and priorities, and `LocationIndex` holds its viewers' scratch arrays. Both are on hot
  paths, where a split needs a benchmark.
- `LongTable` includes its snapshot encoding, and `Leader` its leadership transfer. At about 355 lines they are the
  largest classes.
- `gateway.presence` writes through `gateway.view.FrameBuilder`, which both share.
- One saturated I/O thread delays the changes of the other's connections too, since `FlushScheduler` has one queue.

In the docs, the settings' defaults, class names and links were current. The README and the runbook still said that any
blocking rule stalls its worker. The runbook lacked shedding and isolated gateways, the benchmark page lacked eight
scenarios, and no page listed the worker's metrics. The changelog had the upgrade step in the middle of a list, and said
that the log's throughput doubled, although the last two runs gained 1.3 and 1.9 times.

## Third review: the changes after 4d7d500

| Finding | Change |
|---|---|
| `Measurements` also decided when a worker's machine steps count | That is now `MachineStepAttribution`. |
| `SnapshotBudget.isCongested` changed state | Renamed to `detectCongestion` |
| `hasParts(false, true)` hid which part it meant | `Lease.hasCustomData` |
| `Pacer.requestEarlyRun` had no unit test | `PacerTest`, which fails for each of three mutations of that method |

A search for repeated lines found no repeated logic, and reading found no dead code.

Left as they are:

- `StoreReadClient` keeps its hedge budget in one integer, which does not justify a class.
- `ReadSession` decides whether to omit custom data, and adds the benchmarks' padding. Both shape the same reply.
- `RequestQueue.MAX_WINDOW_SIZE` (256) must exceed `EditWindow.SIZE` (128), and a gateway's drain (9 s) and logouts (3 s)
  must fit a node's handover (15 s). Only comments state these relations.

An earlier commit had written `world-0.1.0.zip`. The code of 5b0afc6 still opened it, and then wrote its replacement from
a new cluster. `ReleasedWorldIT` now also checks an edit that follows the backup and the last Raft snapshot.

## Fourth review: the changes after 0.1.0

Reading found no way to stop a machine, lose a subscription, or lose or repeat an edit:

| Change | Why it holds |
|---|---|
| Workers recheck only changed slots | A slot counts as changed unless its computed owner is kept. An override marks its area's own slot, and a complete update marks all. |
| Stores notify less often | Changed areas accumulate until they are sent. Every change to the index clears the cached area list. |
| Subscriptions move in batches | Each health check rebuilds the queue of partitions to move. |
| Load shedding | It uses the drain's disconnect, after which clients resend with the same sequence numbers. |
| Vectorized digests | Bedrock and water occur only in the layers that still use the palette. `ViewRecordingTest` compares every block of 64 chunks with the independent decoder. |

Two changes could stop a node from starting; see the [library review](library-review.md#changes-after-010).
`ListeningGatewayTest` is the only test whose assertions changed. It expects one listener fewer, because the address check no
longer opens one.

Left as they are:

- A worker computes `RequestInterval` at start-up, so added workers lengthen it only after a restart. This affects only speed.
- `ClusterDirectory.syncConfiguration` and `HostExporter` list similar files, for one node and for one host.
- Every pair of gateways exchanges load reports, which is quadratic, at one message a second.
