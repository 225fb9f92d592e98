# Raft library and log store

## Problem

The lock service and commit log need Raft with fsync, failover in about 300 ms and up to 80 MB/s. The deterministic
simulator should run the real consensus code.

## Options

An earlier comparison ran three replicas on one machine with 512-byte entries. MicroRaft had a throwaway transport and
log there, so its figures are a best case.

| | Ratis 3.3.1 | SOFAJRaft 1.4.1 | MicroRaft 0.9 |
|---|---|---|---|
| Peak entries/s | 3,800-4,200 | 119,000-131,000 | 151,000-232,000 |
| CPU per entry at 5,000/s | Saturated | 800-950 µs | 210-260 µs |
| Runs on a supplied thread, clock and random source | No | No | Yes |

We chose MicroRaft for the last two rows.

## Less of the library fits than we expected

The plan was a 20x clock, a message filter and a few fixes. The source ruled that out:

| Gap | What we do |
|---|---|
| Quorums cannot discount a recovering replica (see [rejoin](rejoin.md)) | Count votes and acknowledgements ourselves |
| The match index never falls; backtracking takes one round trip per entry | `FollowerProgress`, with index and term hints |
| Flushes block the thread | Queue the writes, and delay responses until they are durable |
| Whole-second timers; no heartbeat while a request is in flight | Own heartbeats and timeouts, counted in ticks |
| Requests, snapshots and retention are sized by entry count | Limits in bytes |
| Handler and state machine exceptions are logged and ignored | Rethrow them, which stops the node |
| Installing a snapshot loops over every skipped index | Move the private ring buffer by reflection |

The library still holds the term, log and membership, decides votes, matches logs, builds requests and collects
snapshots. Elections and the commit rule are ours. The adapter is about 750 lines on implementation classes, probably
more than the logic that it reuses. If an upgrade breaks it, or pipelined appends are needed, implement `RaftCore`
directly: no other class, and no disk or wire format, depends on the library.

## Log store

One frame per fsync means that only the last frame can be torn, which separates a torn tail from corruption. Segments
are recycled instead of filled with zeros, which would double the bytes written. The first few segments of a replica
are therefore not preallocated. The earlier comparison put the gain of preallocation at about 0.1 ms per fsync.

## What the tests found

- **A torn write revived a stale frame** (seeds 2927 and 5931, of the first 7,000). The checksum left out the frame's
  marker, since the marker is compared exactly. A power loss wrote only the new marker over a recycled segment, and the
  old frame behind it became valid. The checksum now covers the marker. The log's own fuzz test had missed this.
- **A 256 MB snapshot was transferred twice**, on real processes. The follower answered no heartbeat during its 1.5 s
  restore, so the leader stopped retaining the log for it. The leader now waits 30 s. Simulated restores take no time,
  so no seed could show this.
- **Random faults rarely catch an early acknowledgement.** With followers answering before their fsync, only 1 of 60
  seeds failed. Directed tests with slow disks now check acknowledgements and votes.

## Measurements

Three processes on loopback with TLS and one shared disk, default settings, 4,000-byte commands sent on a schedule.
Other work kept the 32 cores at a load of 15 to 55, and each row is one run, so these are rough. Latency is from the
scheduled time to the apply on the leader, in 5 s windows.

| Offered | Carried | p50 | p99 | p99 in the first 5 s |
|---|---|---|---|---|
| 3 MB/s | 3 MB/s | 1.5-3.9 ms | 5-13 ms | 28 ms |
| 80 MB/s | 80 MB/s | 3.5-4.3 ms | 8-20 ms | 162 ms |
| 200 MB/s | 200 MB/s, after 10 s of backlog | 3.2-5.2 ms | 11-13 ms | 944 ms |

Commits paused for 109-145 ms after SIGKILL of the leader (5 kills), and for 379-454 ms after SIGSTOP (3 pauses). The
difference is the gain of treating a closed connection as a failure.

These three runs had no false election. A run that saturated the event loop, by asking for 1.5 million table inserts
per second, had one: a leader that stalls beyond the timeout is replaced, whatever the cause.

With 8 million rows (a 256 MB snapshot) and 30 MB/s of commands, a wiped follower served 5.6 s after its start, of which
the restore blocked its event loop for 1.0 s. The leader's p99 stayed under 29 ms. Before the fix for the repeated
transfer it took 12.1 s. After all fixes, seeds 0 to 14,999 pass.
