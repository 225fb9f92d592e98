# Review against the libraries' source

## Problem

The adapters rest on assumptions about MicroRaft, RocksDB and Netty. The simulator replaces the last two, and its
states are small, so it cannot refute an assumption about error handling or size. This review read the adapters
against the libraries, and then read `lock` and `commitlog` for inputs that stop every replica.

| Library | Source used |
|---|---|
| MicroRaft 0.9 | Sources jar: the three request handlers, `RaftLog`, `RaftState`, `RaftNodeImpl`, `SnapshotChunkCollector`, `FollowerState` |
| Netty 4.2.21 | Sources jars of `codec-http` and `transport`. None was available for `handler`, `common` or `codec-base`, so `SslHandler` and `ByteToMessageDecoder` were not read. |
| RocksDB 11.8.1 | `db/error_handler.cc` of an older revision; the binding's `Status`; experiments on the real library |

## Faults found and fixed

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| The lock snapshot put all unacknowledged events into one part. One session's permitted 4 million can exceed 64 MiB, which no message can carry. | 64 event batches per part | `LockStateTest` |
| Such a part was written, and the log truncated, but the reader called it corrupt. Every replica would have set its disk aside at its next start. | The reader accepts what the writer wrote | `StorageFuzzTest` |
| The 16,777,216th session threw inside `apply`, on every replica and in every replay. | It is refused | `LockStateTest` |
| A `Resume` with a very negative batch number overflowed and stopped the leader; a resend would stop the next. | Clamp before subtracting | `LockStateTest` |
| A worker ignored a redirect to the new lock leader. | See below | `FailoverTest` |
| RocksDB stayed read-only after a write error. | See below | `WriteFailureTest` |
| Netty answers 413, 417 and 426 without closing. Until the login timeout, a client that never reads could queue responses without bound. | One HTTP request per connection | `WebSocketServerTest` |
| `WebSocketProtocolHandler` requests a read after each ping or pong although auto-read is off, which bypassed the read window. | The guard drops those requests | `WebSocketGuardTest` |

The new `rocksdb` directory is now also synced into its parent. No test can observe that.

### RocksDB after a failed write

`RowStore` promised that a failed write may be repeated. Fault tests fill only the `Disk` that the store probes first,
so RocksDB had never seen an error. A preloaded library made its system calls fail for 0.6 s, one run each:

| Failing calls | Writes resumed after | With the fix |
|---|---|---|
| `ENOSPC` on table files or the manifest | 0.5 s | First retry |
| `ENOSPC` on the log's `fdatasync` | 4.5 s | First retry |
| `ENOSPC` on every write, its own recovery's included | Not in 12 s | First retry |
| `EIO` on every write | Not in 12 s | First retry |

No run lost an acknowledged row. The binding has no `resume`. Stopping the node would be simpler, but one cause can hit
all three copies, so the store reopens the database. It waits for free space and a successful probe write, because a
read-only database still serves reads and a closed one does not. A reopen ends RocksDB snapshots; scans of them are refused.

### Slow lock failover

A client ignored a redirect to the peer that had just timed out, so as not to return to a paused leader. But a follower
is also silent during an election, and may then win it. The client then waited out two more timeouts. Now only a peer
that had accepted the client as leader is avoided.

The first attempt to reproduce this measured grants and showed nothing: the lease connection has another timeout and
was served at once. Over 20 simulated pauses with fsyncs of 10 to 200 ms, the time from election to renewal was:

| | Under 100 ms | Others |
|---|---|---|
| Before | 10 | 766 to 1,090 ms |
| After | 19 | 766 ms |

In the remaining run, the election outlasted the wait at both followers, so the client came back to the paused leader.
This fault fits the 2.2 s outage seen once on real processes, but that run was not traced.

## Raft safety

No history that loses a committed entry was found, within the limit of one lost disk at a time. This is an argument
from reading, not a new model check.

| Attempt | Why it fails |
|---|---|
| An old match index is counted with a restarted follower's new `ACTIVE` status | It becomes active only by applying a later entry |
| A response of the old process arrives after one of the new | A leader has one connection per peer |
| A rolled-back leader wins its term again | Some voter of that term must vote twice |
| The library answers a request below its commit index with that index | The answer still waits for the fsync |
| The library prepares only the first uncommitted membership of a request | A request with a second one carries a commit index past the first, also after a restart |
| Retired voters and a rolled-back one elect under an old membership | The quorum must hold without the rolled-back voter |
| A snapshot erases acknowledged later entries | The library fast-forwards when its log matches the snapshot |
| Parts of two leaders' snapshots are mixed | The collector is discarded in a new term |
| Power fails during compaction | The order is snapshot sync, directory sync, checkpoint sync, recycling, deletion |
| An fsync fails and the kernel marks the pages clean | The retry writes the whole frame again |

## The lock test's exclusivity check

The first check was replaced after seed 9 failed, and the cause had only been inferred. Adding it back to commit
`ea475fc` gives the trace: token 3885 is granted, its session expires, token 4432 goes to another worker, and only then
does the first worker receive 3885, with its session invalid. Over 60 seeds the old check fired 45 times, always with an
invalid recipient. It was wrong.

Its replacement matched the promise that no two valid sessions hold one lease. It did drop one true case of the old
check: a valid holder whose lease goes to a session that is not valid at that moment. The check now requires that a valid
session hold only each resource's highest delivered token, which covers both. With the client's share of the term raised
from 90% to 110%, both versions fail 3 of 12 seeds.

## Checked and left unchanged

- Netty enables `TCP_NODELAY` by default, takes the task quantum in milliseconds, and forces a WebSocket close after 10 s.
  No path that leaks a buffer or a RocksDB native object was found. Every RocksDB write is synced.
- A follower restores a snapshot, or applies its log after a restart, in one callback, and is silent for seconds. It
  could not acknowledge new entries during a restore anyway, and a recovering replica is discounted by quorums. The cost
  is a longer failover if the leader fails at that moment.
- The two `LeaderConnection` classes shared only a name. They became one when the lock protocol dropped redirects.
- The commit log does not decode deltas. A worker that submitted an invalid one would stop all stores of that partition.
- A dead process's delayed `Open` can end its successor's session. That costs one term, and fencing still holds.
- An injected partition holds data and an orderly close, but not a TCP reset. `deliversHeldMessageAndCloseAfterHeal`
  failed once under load, and fails every time if its client closes with unread input. It now reads its echo first.

## Second review: the speed work after 823ed63

This read the changes from `823ed63` to `863d898`. It found no way to lose or duplicate an item, to acknowledge an unsaved
edit, or to show older state.

### Faults found and fixed

Each test failed before its fix.

| Fault | Fix | Test |
|---|---|---|
| Each closed player connection queued its own 128 KiB direct buffer. Disconnecting 3,000 players ahead of the I/O thread took 374 MiB, so a stopping or isolated gateway could run out of memory. | A saturated queue gets trimmed copies | `ThreadBridgeTest` |
| The rule watchdog counted class loading, so a cold worker could reject a correct rule for 30 s. | Loading has its own limit | `PluginLoaderTest` |
| An abort inside a static initializer left that class unusable until a restart. | The initializer completes first | `PluginLoaderTest` |

Three smaller faults were found by reading. `player_snapshot_bytes_per_second` admitted one snapshot per 15 ms at any
setting (`SnapshotBudgetTest`). After one `world generate`, a store regenerated terrain on all threads in every later
repair; that now ends 30 s after the last request. An oversized port range gave an unclear error. The last two have no test.

### Suspicions that were wrong

| Suspicion | Why it fails | Evidence |
|---|---|---|
| An append that is cut to 256 KiB keeps the leader's commit index, and commits a follower's stale suffix | The library commits only up to the request's last entry | MicroRaft source |
| A resent append lowers a follower's commit index | A request below that index is answered before the update | MicroRaft source |
| The direct TLS writer overtakes the answer to a key update | Later records still decrypt | `WebSocketServerTest` |
| A channel is registered with its I/O thread while the handshake thread still uses it | The promise of `deregister` completes last | Netty source |
| Pins on a loading lease now last 8 s, which is also the revocation timeout, and end the session | They overrun it by at most a tick, and an expiry needs a whole term | `SlowResourceTest` |
| A standing lock connection delivers a `Resume` or `Subscribe` twice in one term | Events, batches and placements are numbered | Reading |
| Clients ignore a lock leader whose term has decreased | That needs `force-rejoin` or a restore, after which every node restarts | Reading |
| `needsTerrain` is false for a lease with terrain, so that evicted terrain is read at an old position | Stores send terrain only on request, and eviction clears both | Reading |
| Lazily decoded tables or the new delta codec misread old data | 823ed63 was killed under load, with a snapshot and a log tail. Both versions opened copies, with equal censuses and equal sequence numbers for three players. | One run |
| The thread priority options need a privilege | The JVM starts with them as `nobody` | One run |

Older kernels, containers and ARM were judged from the code only. A refused `sched_setattr`, `sched_setaffinity` or
`madvise`, or a missing `TCP_RTO_MAX_MS`, costs only latency. Netty's TLS engine was tested, but its source was not read.

### Changed tests and evidence

No test was deleted. Changes that only follow a new signature are omitted.

| Change | Verdict |
|---|---|
| `SessionDeadlinesTest`: expiry at 1.5 s instead of 2 s | As strict. The grace period was removed, and the window is still 100 ms after a whole term. |
| `machinesOnTwoWorkers...` moved to `MachineHandoverTest`, without merging | Same assertions, and more handovers |
| `WorkerAvailabilityTest.backlogFollows...` waits 5 ms for the placement | Same assertion. Its precondition had been a race. |
| `ChunkViewTest`: a slow client's queue is 65-85 KB instead of 200-320 KB | Stricter |
| `LimitTest` also waits for the corrected position | Same assertions; replies now leave in rounds |
| `FlushTest` waits 7 s instead of 3 s for a longer flush delay | Follows a deliberate change of policy, which two further cases bound |
| `FailoverTest`: one test renamed | Same body |
| `OverloadTest`: 35 explosions instead of 25 | Stricter, since all must still be saved |
| `EditGeneratorTest` draws 16 times as many edits | Same number of independent draws, and the same bounds |
| `town-overload.yaml` has a further group under its limit | Stricter |
| `PromisesIT` adds machines, explosions, confirmations and three faults | Stricter overall, and every old check remains. Half of the chest edits now go to conveyor chests, which are checked only in pairs. |
| The checker accepts digest 0 for a chunk without stored terrain or block writes | As strict: both the model and the replica must have none |
| The checker reads generated blocks without decoding them | As strict. Snapshots still pass through its own decoder. |
| The drain lasts up to 320 s instead of 40 s, while pending edits decrease | Convergence is as strict. A slow drain is now a warning, not an error; latency limits still count it. |
| Set-up repeats an expired edit for 2 minutes instead of 5 times | Not measured or checked before either |
| Bots send a move inside a chunk, without an edit, every 2 s instead of 1 s | A lighter load than in 823ed63 |
| `compare` gives the other systems 16 consecutive edits per player | Fairer to them, and not comparable with 823ed63 |

### Left unchanged

- A plug-in rule that blocks in an uninterruptible JDK call still stalls its worker. That costs time, and no data.
- A plug-in that ignores `hasPlayer` can still create records for unknown players. The built-in rules cannot.
- A saturated I/O thread also delays the changes, but not the replies, of the gateway's other I/O threads.
- The other warnings in the manual need an explicit flag, or the loss of several disks.

## Third review: the changes after 4d7d500

### Heap reservation

`HeapReservation` writes through a raw address, so it must find the heap and nothing else, and that heap must stay mapped.
A probe printed the mappings of Temurin 25 under several collectors and sizes. No crash was reproduced, but three
assumptions were wrong:

| Assumption | Observation | Fix |
|---|---|---|
| A heap with `getInit() >= getMax()` cannot shrink | With `-Xms512m -Xmx512m -XX:MinHeapSize=16m`, G1 shrank to 242 MiB. The serial collector's `getMax()` omits a survivor space, so `-Xms500m -Xmx512m` passed too. | Require `MinHeapSize == MaxHeapSize`. |
| The heap is one mapping | The serial collector has one per generation, so its heap was not reserved. | Accept adjacent mappings. |
| A sole mapping of the heap's size is the heap | With the serial collector or ZGC, a match could only be native memory, which may be unmapped at any time. | Search only below 32 GiB. |

An unchecked exception in that thread would also have stopped the node, and is now a warning.

After the fix, Shenandoah, G1, and the parallel and serial collectors made heaps of 128, 129, 333, 1,023, 2,048, 2,731 and
4,096 MiB resident, and so did all 11 nodes of a cluster. Under each of the four, arrays that another thread copied and
verified during repeated reservations stayed intact. Class-data archives made no difference to Shenandoah or G1.

These cases log a warning and reserve nothing: ZGC, whose heap is shared memory; a heap that does not fit below 32 GiB; an
`-Xmx` override without an equal `-Xms`; and G1 with `-XX:-UseTransparentHugePages`.

### Assumptions that held

- Nimbus 10.10 marks `RSASSASigner` as thread-safe, which issuing tokens in parallel needs. `DefaultJWSSignerFactory`
  selects by key type, so a cluster with an ES256 key still signs.
- A gateway binds its player port twice. `WebSocketServer.close` waits for Netty's threads to end, and the socket has
  `SO_REUSEADDR`. `LoopPinner` resets the affinity that the second server's threads inherit from a pinned loop.
- No existing test lost an assertion.

## Changes after 0.1.0

| Assumption | What happens | Fix |
|---|---|---|
| A failed socket option is harmless | Netty 4.2.21's `AbstractBootstrap.setChannelOption` rethrows. With an algorithm that the kernel lacks, the bind failed with `setsockopt() failed`. | Try the option once on an unconnected socket. `TransportTest` then passed with that algorithm. |
| `Files.walk` and `FileChannel.open` treat links alike | Only the second follows them. A linked directory's files were not synced, and a dangling link in the bootstrap state failed the start. | Follow links, and sync only regular files and directories. |
| Every node can list `keys/` and `plugins/` | A failed listing stopped nodes that never needed it. Issuers' key sets outside `keys/` were not synced. | Name the files that the node reads. |

These held: an accepted socket inherits the listener's algorithm, on a host that defaults to BBR; and `Socket.setRawOpt`
accepts a heap buffer. It also consumes the buffer, which is safe because each bootstrap opens one channel.

`NativeTransportTest` fails without the option, except on a host that defaults to Reno. `ClusterDirectorySyncTest` observes
syncs as `jdk.FileForce` events.
