# Fan-out from gateways to players

## Problem

In the standard scenario each of 4 gateways has 3,000 players with 169-chunk views: 500,000 pairs of viewer and chunk,
6,500 edits/s in, and about 7,000 snapshots/s out. The town alone is 2.56 million deliveries a second. The aim was about
0.75 cores per gateway. **It is missed.** The first version cost about 2 cores, commit 823ed63 1.35 to 1.6, and the
[second output path](#the-second-output-path) about 1.1.

Later work is in [the event loop](gateway-loop.md) and [the heap](gateway-memory.md). `FanOutBenchmark` and `PresenceBenchmark` measure the
delivery of changes and of nearby players without sockets.

## Design

These choices were reasoned; the alternatives were not built.

| Choice | Alternative | Reason |
|---|---|---|
| One byte log of encoded changes per chunk; a viewer copies its suffix | One shared buffer per area and global flush | Viewers can flush at different times and still get one merged delta per chunk, and nothing outside their view. |
| A log notifies only readers that have read everything | Mark every viewer at every change | A hot chunk costs one visit per viewer and flush, not per viewer and edit. |
| Flush 50 ms after the first unsent change, or with a reply | Fixed 50 ms slots | Same worst case, fewer writes: at 15 changes/s, 8.6 writes/s against 10.5. |
| Subscriptions outlive cached contents | Keep every viewed chunk | 176,000 subscribed chunks would be 1 GB of terrain. The whole live heap is 251 MB. |
| The cursor is checked against watermarks | Pass it to the subscription | A forged cursor would stall a chunk that other players share. |
| Duplicates are answered from a copy of the outcome window | Forward them | The request queue stays consecutive, and resends cost workers nothing. |

A login commits after everything that its client has seen. Its log position therefore bounds every genuine cursor, and
can replace a missing one, so even a restarted client sees no older version.

`routing: random` is covered by no measurement here. It exists to exercise lease handover.

## Measurements of the first version

One gateway process with real TLS sockets on loopback and 3,000 SDK clients in another: 200 in the town, 2,500 builders
and 300 explorers on 512 x 512 chunks. Workers and stores were fakes on the gateway's own event loop, which also made the
other gateways' edits; their cost is included. G1 with 2 threads and a 2 GB heap; 10 s of warm-up and 8 s measured. The
harness was temporary and is not in the repository. The 32-core machine had a load average of 30 to 97 from other work, so
**counts are reliable, CPU is approximate and latencies are pessimistic**. Most variants ran only once.

| Variant | Load average | Cores | Frames/s | Acknowledgement p99, ms | Visibility p99, ms |
|---|---|---|---|---|---|
| Defaults | 31, 38, 51, 76, 85 | 2.03, 1.96, 1.84, 1.69, 1.51 | 33,300, 34,000, 29,300, 32,300, 23,100 | 75, 45, 1,399, 107, 675 | 81, 74, 512, 95, 282 |
| Terrain in separate arrays | 31, 38, 49, 51 | 1.97, 1.86, 2.08, 1.83 | 33,600, 33,900, 34,300, 31,000 | 57, 59, 42, 313 | 80, 75, 69, 149 |
| `read_interval: 0s` | 49 | 1.98 | 33,500 | 52 | 74 |
| `flush_delay: 70ms` | 49 | 1.79 | 27,800 | 77 | 104 |
| No nearby players | 38 | 1.84 | 33,900 | 44 | 69 |
| One I/O thread | 44, 97 | 1.67, 1.23 | 31,000, 19,000 | 351, 2,876 | 116, 1,713 |
| ZGC, at the same time as the fourth default run | 79 | 1.70 | 33,800 | 58 | 64 |

With defaults a gateway sent 42 MB/s and 6,500 snapshots/s, of which 4,700 were fetched from the store. 3,000
simultaneous logins to a cold process took 5 to 12 s, and all their views 19 to 24 s. 1,000 simultaneous reconnects took
2.3 to 3.5 s, and 6.1 s in the most loaded run. Issuing 3,000 ES256 tokens took about 1.1 s on one cold thread.

With `omit_views`, 256 connections and 32 outstanding edits each, one gateway passed 566,000 and 726,000 edits/s on 1.3 and
1.7 cores. With 2,000 connections and one outstanding edit each it passed 61,000: every edit then costs a read and a
write, 26 us together, on two I/O threads.

## Findings on the first version

- **Socket writes are the bottleneck.** The I/O threads use 1.1 cores, about half of it in the send system call. The event
  loop uses 0.5, led by notifying readers, probably because of cache misses. Builders cause most writes, not the town: on
  the small map, each sees several others.
- **Nearby players** add no measurable writes, and about 0.1 cores.
- **Wrong guess: that G1's 30 ms pauses came from copying cached terrain.** Moving terrain into reusable pages cut
  promotion from about 25 MB to 3 MB per collection, which is why it stays. The mean pause barely changed (37 to 34 ms),
  and CPU may be 0.05 cores higher. A pause also scans about 40,000 dirty cards, because changes store references in
  long-lived objects. These pauses, about one a second, are enough to set the acknowledgement p99.
- **Unconfirmed guess: that pacing reads saves wake-ups.** On a saturated machine it made no difference. It needs a
  comparison on an idle one, and should be removed if it gains nothing there.
- **One I/O thread is too few** for 3,000 viewers. Reconnects took over 20 s, and in one run 7,869 edits had no saved
  outcome by the end of them. Accepting more connections per iteration did not cure that.

## The second output path

Unless stated, these runs are a quarter of `standard.yaml` on real processes: 3,000 players, one gateway, three workers,
and all servers on 5 or 6 cores. Other work ran on the other cores. Most variants were switched inside one running
process, through a temporary patch, and measured for 5 s each. Repeats of one variant differ by up to 0.05 cores.

### Roofline

A builder sees about 20 changes a second. With a 60 ms delay and two replies a second, that is 9.7 writes per player and
second, or 29,000 per gateway. A C program that only sends 120 bytes to each of 3,000 loopback sockets in turn needs:

| Sender | Receivers wait in `epoll`, us per send | Receivers poll every 2 ms |
|---|---|---|
| A burst every 1 ms | 23.3 | |
| A burst every 4 ms | 18.8 | 13.9 |
| The same with Reno instead of BBR | 19.4 | 13.6 |
| The same with one `io_uring` call per burst | 17.4 | 12.3 |

So sends cost 0.4 cores per gateway in any language. On loopback over half of that is the client's TCP receive path.
The gateway's sends now take 13 us. The rest of its 1.0 cores is encryption 0.09, reading 0.13, the event loop 0.33 and
collection 0.05. No function of the event loop exceeds a tenth of it.

### Changes

| Change | Gain by itself |
|---|---|
| Encrypt with the connection's engine and call `send` directly, instead of writing to the Netty pipeline | I/O threads 0.77 to 0.65 cores |
| Hand frames over in rounds | I/O threads 0.70 cores at 0.2 ms, 0.65 at 2 ms, 0.62 if they also poll only every 3 ms, 0.60 at 4 ms |
| Poll after each millisecond of output, and write replies first | 6,000 players on 5 saturated cores, one run each: `ack` p50 36 to 22 ms, p99 144 to 90 ms |
| Nearby players in flat arrays, one range per delta, no temporary copy of a snapshot, shared permission strings | Not measured separately |
| Handshakes on their own threads | Not measured; it keeps logins from delaying replies |
| No store heartbeat on a busy connection | By arithmetic, up to 2,380 messages/s per gateway with 119 stores |
| A flush delay that grows under saturation | See below |

**Rounds trade latency for processor time.** They were 4 ms at first, until a full run showed 9 ms between the clients'
`ack` and the gateway's. The p99 of each leg, 4 to 24 ms, does not follow the interval; the threads wait for a core.

| Round, ms | Mean wait for the poll | Hand-off to the event loop | Reply until sent | Cores, I/O and event loop |
|---|---|---|---|---|
| 4 | 2.7 | 0.6 | 4.1 | 0.99 |
| 2 (chosen) | 1.7, 1.9 | 0.3, 0.3 | 2.2, 2.2 | 0.99, 0.98 |
| 1 | 1.6, 1.3 | 0.5, 0.4 | 1.9, 1.7 | 1.07, 1.08 |
| 1 for replies, 4 for changes | 1.5, 1.2 | 0.5, 0.4 | 1.8, 1.3 | 1.06, 1.08 |

**Back-pressure at first starved reads.** The event loop kept a saturated I/O thread's queue short but never empty, and
Netty polls only once its tasks are done. Input waited 10 ms on average, and over 50 ms at p99. It now waits 1.3-1.9
and 6-11 ms.

**The flush delay follows the round trip to workers**, which grows with a busy loop, a busy processor or a full network.
The acknowledgement time would also follow slow disks and workers, which fewer frames cannot help. At 75 ms instead of
60 there are 10% fewer writes. The first version reacted after 0.7 s, which probably caused the visibility miss of
`tenfold.yaml` below. The second waited for 5 s, and its only full run collapsed. The present one reacts within 0.5 s to
queues over 40 ms and after 5 s to shorter ones. It has run only in simulation.

### What did not help

| Attempt | Result |
|---|---|
| Reno on all server sockets, on the guess that BBR's pacing set the p99 | No difference in time or latency |
| Loading all viewers of a round before flushing them | Event loop 0.36 cores with it, 0.35 without |
| Handing over replies before building the round's other frames | 2.6 and 2.1 ms, against 2.2 |
| The compiler's default inlining, on one of two gateways | Event loop 2% less |
| Huge pages for the TLS library's memory | I/O threads 4% less; not adopted |
| `io_uring` | The C figures promise 0.04 cores; not built |

### Results

Each is one run, with other components' changes of the same day.

| Load | Gateway cores | `ack` p50; worst p99, ms | Visibility p99, ms |
|---|---|---|---|
| A quarter of `standard.yaml`, 6 server cores; passes | 0.96 | 14; 46 | 71 |
| `standard.yaml`, before; and with 4 ms rounds | 5.4; 4.5 | | |
| `tenfold.yaml`, 17 server and 9 bot cores, delay reacting after 0.7 s, while sockets were sampled | 6.9 | 19; 79 | 130 |
| The same cores, delay reacting after 5 s | 6.9 | 64% of edits failed | 12,231 |

The last run never recovered from its cold start: the server cores stayed saturated, workers used 5.0 cores instead of
2.8, and a gateway twice got no answer for over 3 s. All invariants held. The cause was not isolated. The slower reaction,
a noisier host, and low-priority compiler threads that get no time on saturated cores all fit.

### Remaining

- 3,000 players still exchange 67,000 packets/s with their gateway at 60 ms, because clients acknowledge nearly every
  frame. Requests, replies and the acknowledgements of replies alone are 20,000.
- The delay starts when a change arrives, so a store's lag adds to it. Counting from the commit would remove that.
- A read path without the pipeline could save about 0.04 cores, but needs our own WebSocket parser.
