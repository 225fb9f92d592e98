# One runtime interface, real and simulated

## Problem

Protocol code must run unchanged on sockets and in a seeded simulation, and faults must be injectable on real
processes without root. Thread wake-ups cost more than bytes, so the real runtime must not add any.

## Decisions

- **The event loop is the Netty loop.** A message is decrypted, decoded, handled and answered on one thread, and each
  socket is flushed once per iteration. A separate logic thread would add two wake-ups per hop; it was not built.
  Netty logs an escaped exception and continues, so every callback is wrapped, and a failure halts the process.
  Submitted tasks yield to I/O and timers after 1 ms.
- **Keepalive counts periods, not elapsed time.** A node that wakes from a pause has missed one period, and does not
  close all its healthy connections.
- **A simulated crash runs the blocking task in progress up to a random disk operation.** With atomic tasks, a write
  and its sync could never be separated, and the torn-write model would never be exercised.
- **Injected partitions hold data instead of closing connections.** A close tells the peer at once, which is the easy
  case, and it never delivers a stale message after the heal.
- **Hosts list id ranges, not counts, and ports derive from the id.** With counts, editing one host would renumber the
  nodes of all later hosts, and so give a replica's identity to another disk.
- **Bootstrap state is moved, never copied.** `init` writes it, `export` moves it, and the first start renames it into
  place. An empty data directory therefore never means "found a new group".

## Start-up on two cores

`cluster up` with 13 nodes pinned to two cores. Other work kept the machine's load average at 40-50 on 32 cores, so
these single runs overstate the times, and only their ratios mean much.

| Version | Until serving | Processor time of the nodes |
|---|---|---|
| First | 64 s and 57 s | 120 s and 107 s |
| With the five changes below | 32 s | 55 s |
| The same, with a class-data archive | 17 s | 29 s |

In the first 25 s of the first version, compiler threads used 26 s and main threads 23 s. The changes were measured
only together:

1. No optimizing compiler above five nodes per core.
2. A node's own main class, which does not build the command-line model.
3. PEM files are parsed without Bouncy Castle, whose signed jar the JVM verified in every node.
4. The TLS engine is created after the TCP connection opens, not for each refused attempt.
5. Reconnection backs off to an eighth of the outage so far, from 20 ms to 250 ms.

The fifth came from a wrong guess. One run never served, and its event loops used 46 s, which looked like a collapse
under TLS handshakes. The cause was a data directory in an older log format, which left the commit log without a
leader. It did show that clients which find no leader made up to 50 handshakes a second each.

The class-data archive is not shipped. It needs a training run of every role and then 7 s to write, for each build and
JDK, which costs more than it saves on a first `demo`. `jvm.options` can pass `-XX:SharedArchiveFile`.
Nodes now write it themselves; see journal/design/failover.md.
