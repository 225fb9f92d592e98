# Separate machines: packets are the bottleneck

The hardware and final tables are in docs/performance-cluster.md. The latency requirement (p99 100 ms, visibility
200 ms) was missed. Every variant ran once, on noisy machines, and several changes were measured only together. The builds
predate the last one-machine speed work. Runs 3 and 4 overlapped in time, on different machines, as did 5 and 6.

## Runs

| | Run | Result |
|---|---|---|
| 1 | Standard load, 1024 x 1024 stored, 12 stores, G1, 40 s measured, round trip 2.7 ms | Block edits p50 73, p99 226 ms; worst class 330; visibility 141. Invariants hold. |
| 2 | The same with 9 stores, ZGC and 8 ms worker batches; then a 130 ms flush delay | For tuning: read from server metrics, stopped early and not checked |
| 3 | Faults, with changes A and B | Invariants hold; limits missed |
| 4 | Full standard, with A and B | Invariants hold; p99 514 ms |
| 5 | Crowd, with A, B and C | Invariants hold; p99 289 ms |
| 6 | Tenfold, with logins in four stages, 2048 x 2048 stored | Set-up aborted; no player load |
| 7 | Commit log | No fence had committed at the start time, probably because the replicas had only just started |
| 8 | Commit log, started after the replicas served | Ceiling of 410,000-430,000 edits/s |

The machine budget then ran out. Much of it went to machines that waited for an audit or for the next command.

## Finding the bottleneck

**Wrong guess: collector pauses.** In run 1 gateways paused for 30-70 ms each second. With ZGC their median
acknowledgement was still 42-60 ms, against 25 ms for a worker's commit. A TCP handshake from a gateway's machine took
14-28 ms, and from the others 3-4 ms: packets were queueing in the tunnel. One gateway in run 4, in packets/s:

| Peer | Data out | Bare ACKs out | Data in | Bare ACKs in |
|---|---|---|---|---|
| 3,000 players | 18,100 | 6,900 | 7,700 | 17,600 |
| Workers | 5,100 | 500 | 3,000 | 1,700 |
| Stores | 600 | 3,200 | 5,500 | 0 |

**Wrong guess: that the sparse full world would relieve gateways.** It had fewer frames, but 119 stores and 100 bot
machines, and the tunnels saturated at a lower rate. The 6,900 bare ACKs are probably a feedback effect: a reply that
takes over 40 ms no longer carries the delayed ACK.

## Changes

| | Change | Evidence | Gain |
|---|---|---|---|
| A | A worker's batch interval is at least 125 us per live worker | The log leader received 14,000 packets/s, and each lock replica 15,000-17,000 | As a fixed 8 ms, with ZGC: 11,000 and 7,000-12,000; machine step p50 35 to 25 ms |
| B | Probes are hedged after twice the mean round trip, not after 5 ms | All three lock replicas had equal traffic | Lock followers 7,100-7,700 to 5,100-7,100 packets/s, on other machines: within noise |
| C | A store's view interval is at least 200 us per store, at most 25 ms | 5,500 messages/s from stores to one gateway | Not measured: run 5 had too few stores to engage it |
| D | A new lock leader delays expiries while most workers have not renewed | Killing the leader expired 52 of 60 sessions | Unit-tested only. It does not shorten the reconnection. |
| | `flush_delay` 50 to 130 ms (a setting) | 29,000 frames/s per gateway | About 27% fewer packets per edit; visibility p99 rose from 141 to about 170 ms |

## Open problems

- **One edit of run 6 got no answer for 2 minutes.** 928 sessions were pipelining installations. Gateways repeatedly
  suspended three workers and the next two substitutes of each, although no session expired. Afterwards the lock service
  had no waiters. Overload and a lost request both fit; the stuck session's gateway log was not kept.
- **Lock failover opens new TLS connections** under timeouts of 300 ms and more. That is the suspected
  cause of the 3.4 s stall. Log clients stay connected to all replicas, and stalled for 0.8 s.
- **A cut-off gateway kept its players** long enough for 2.4% of a phase's edits to fail. It disconnects them only once its
  worker connections have closed, and a real partition is silent.
- **The log has 1.2 times the tenfold rate, not 1.5.** Deep in overload its leader's loop was 60% busy, and the machine
  received 112 MB/s, presumably mostly resends, and sent 139 MB/s. Followers' loops were at most 36% busy. The suspects are the
  tunnel and having one append in flight per follower. Neither pipelining nor several logs was built.
- **Gateways do not rebalance.** Shedding players would stall each for up to a second, so it was not built.

## One million players

This is arithmetic from 12,000 players and the tenfold mix, not a measurement.

| Quantity | At one million | Consequence |
|---|---|---|
| Edits and machine steps | 2.8 million/s, about 270 MB/s | Ten logs at the measured ceiling with 1.5x headroom, and atomic edits across logs |
| Lock requests; leases | 450,000/s; 20 million | Lock groups by region, to bound snapshots and failovers |
| Gateways at 2,000 players | 500, sending 6.5 GB/s | Presence can no longer connect all pairs |
| Workers at 6,000 edits/s | 470 | Change A would give 59 ms batches, so each log needs its own workers |
| Server cores in use | About 2,000 | |

With players on random gateways, 235,000 gateway-worker connections would each carry 9 edits/s, and nothing would batch.
The first step is therefore to assign players to gateways by region. Each region then has its own workers, log and lock
group, and only edits across a border pay for coordination.
