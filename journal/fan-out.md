# Fan-out from gateways to players

## Problem

In the standard scenario each of 4 gateways has 3,000 players with 169-chunk views: 500,000 pairs of viewer and chunk,
6,500 edits/s in, and about 7,000 snapshots/s out. The town alone is 2.56 million deliveries a second. The aim was about
0.75 cores per gateway. **It is missed: the measured cost is about 2 cores.**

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

## Measurements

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

## Findings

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

## Next experiments

1. ZGC for gateways.
2. A flush delay of 70 ms, which saves 18% of the frames and should fit the visibility limit once the pauses are gone.
3. Subscriptions that return only a version. After a reconnect, a gateway fetches 6 KB to confirm each unchanged chunk.
4. Deltas for a chunk that changed in the margin, instead of a snapshot.
