# Pacing a connection by its receipts

## Problem

The gateway sent whatever its socket accepted, and dropped changes above a backlog of 64 KiB. A socket does not see the queue of a
router or proxy, so a view load put a second or more ahead of every reply. After a stall, dropped changes came back as snapshots,
which filled the link again.

It was reproduced in two ways, both with 1 Mbit/s, 100 ms, a queue of 1 s, the town's changes and an edit every 47 ms.

- **Simulated:** `ShapedLink`, with the real SDK and gateway. Before this work, replies during a load had a p99 of 2,055 ms, and a stall of
  3 s cost 30 snapshots.
- **Real TCP:** a cluster, a router and the client in three private network namespaces. The router has
  `tc qdisc ... tbf rate 1mbit burst 4000 latency 1s`, and the route selects Cubic or BBR. The kernel had no `netem`, so a small
  program between two `tun` devices added the delay, and held all packets during a stall. The harness is not in the repository.

The *lasting* stream of snapshots after a stall did not appear in either: the release was back on deltas 5 s afterwards. The test town's
snapshots are at most 8 KB, which probably lets a resynchronization finish. Its cause, the dropping, is gone.

## The signal

| Option | Outcome |
|---|---|
| The socket's queue | The release. Blind behind routers and proxies. |
| `TCP_INFO` | Rejected on paper: no packets, but a system call per flush, and it ends at the first proxy. |
| A receipt in the protocol | Rejected on paper: the release's SDK would not send it. |
| **WebSocket pings that carry the byte offset** | Chosen. Every client answers them, end to end. A ping shares the write of its frame. |

## The controller

`LinkEstimator` keeps a rate and a base round trip, and `LinkPacer` a window and a pacing rate. A window alone is not enough: sent
at once into an idle link, it is a queue of a whole round trip. Changes now wait in their chunk's log instead of being dropped.
That needed no new buffer, since a log already keeps 32 KiB for its slowest reader.

The hard part was a token-bucket shaper, which passes a burst at any speed and so looks like a fast link. These are simulated reply p99s
in ms, during a load without the town, and the load's time on 1 Gbit/s with 100 ms. One seed each.

| Growth of the estimate | No bucket | 4 KB | 16 KB | 32 KB | Fast load, ms |
|---|--:|--:|--:|--:|--:|
| Up to 4 times the tested rate per receipt | 182 | 195 | 1,307 | 1,134 | 334 |
| A factor that starts at 2 | 180 | 217 | 514 | 1,232 | 394 |
| **By the confirmed bytes, as in slow start; 4 times those after 64 KiB** | 180 | 206 | 415 | 569 | 485 |

The simulation then looked fine, but real TCP showed further spikes every 3 s. The pause for a new base round trip refilled the bucket,
and the next burst raised the estimate. Three changes were tried cumulatively, in two runs each, on a machine with a load average of 50.
The figures are the replies above 240 ms, of about 200 and 260.

| Variant | BBR, bucket of 16 KB | Cubic, bucket of 4 KB |
|---|---|---|
| None | over 25, 20 | 5, 6 |
| A queue never raises the estimate above its initial value | 21, 19 | 2, 13 |
| And slow growth for 32 KiB after a queue | 13, 12 | 1, 3 |
| **And the rate of receipts while the link is busy** | 7, 5 | 2, over 16 |

The last run has no explanation other than the machine: its median was 189 ms instead of 160. Slow growth has a price on a link with
much jitter. With 10 Mbit/s, 50 ms and up to 100 ms of jitter, a simulated load takes 1.74 s instead of 1.36.

## Results

Real TCP, on the same busy machine. An edit's idle round trip is 113-124 ms, so the aim is about 265 ms. Each figure is one run's reply
p99 in ms, which with 200 to 260 replies is the third highest.

| Gateway and SDK | During a load, Cubic | BBR | From 5 s after a stall, Cubic | BBR |
|---|---|---|---|---|
| The release | 3,953 | 1,230 | 120 | 128 |
| With the variants above | 220, 240 | 234, 275 | 118, 118 | 123, 116 |
| The same, the release's SDK | 293, 249 | 275, 308 | 122, 119 | 116, 346 |
| Final: a busy link's estimate no longer jumps to its initial value | 214, 224 | 295, 286 | | |
| The same, the release's SDK | 273, 227 | 261, 269 | | |

**During a load the aim is met in half of the final runs, and missed by up to 30 ms in the others,** mostly in the first second. The median
is 156-175 ms; the release's was 835-1,326. A load with the release's SDK takes 12.7 s instead of 11.3-12.1. On 1 Gbit/s with 100 ms it takes
1.1-1.4 s, before and after, because TCP's slow start is the limit.

`standard.yaml` ran once each with and without pacing and packed deltas, on 26 machines with 12 workers and up to 0.87 cores of steal time.

| | Gateway cores | Server cores | Bytes per player and second | Player messages per edit | `ack` p50; p99, ms | `chunk_load` p99, ms |
|---|--:|--:|--:|--:|---|--:|
| Without | 4.85 | 12.9 | 9,351 | 2.83 | 31; 291 | 204 |
| With | 4.83 | 12.7 | 7,502 | 3.03 | 33; 88 | 82 |

The p99s show the machines' noise, not a gain, so a loss of under 5% is not proven for them. The difference in messages is unexplained:
the slower run may have had a longer flush delay.

`slow-links.yaml` ran once there, with a load generator that was too slow. All invariants held and no edit failed. `slow_town` had a p99 of
265 ms and `slow_travellers` 309, while players on fast links had 135-145 ms. The travellers and the fast groups missed their
limits; the stalling groups' two limits match no edit, because limits omit slow readers. In a [later run](needless-moves.md#results),
those groups had a p99 of 2.9 and 3.0 s with their stalls of 3 s.

## Limits

- A shaper's burst still delays replies once per connection: 365-416 ms at p99 with a bucket of 16 KB.
- A reply waits for a snapshot that is being sent. At 1 Mbit/s, one of more than about 12 KB exceeds the aim of 150 ms.
  That needs fragments between which other frames can pass, which the release's SDK cannot read.
- Behind a proxy that adds delay without TCP's slow start, a first view takes about five round trips, where the release took one.

## Tests

| Behaviour | Test in `LinkPacingTest`, unless named |
|---|---|
| F1: back to deltas after a stall, with and without the new features | `catchesUpWithDeltasAfterStall`, `returnsToDeltasAfterStallThatOutlastsRetainedChanges` |
| F2: no standing queue | `keepsRepliesFastAndLinkBusyDuringViewLoad`, `followsRateThatFallsAndRises` |
| Fast links | `costsFastLinkLittleTimeAndFewPackets`: 65 ms against 63, 4 more frames at the login, and 7 receipts for 30 rows |
| F8: the silence timeout. A keepalive's own timeout had ended the connection. | `WildhearthClientTest.waitsForWholeSilenceTimeoutAfterKeepalive` |
