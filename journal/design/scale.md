# Separate machines: packets are the bottleneck

The hardware and final tables are in docs/performance-cluster.md. The latency requirement (p99 100 ms, visibility
200 ms) was missed in runs 1 to 8, before 823ed63, and met in [run 14](#second-series). Every variant ran once, on noisy
machines, and several changes were measured only together. Runs 3 and 4 overlapped in time, on different machines, as did
5 and 6.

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

## Open problems after run 8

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

## Second series

These runs had default settings and 60 workers, except run 9, and took 138 core-hours. Runs 10 to 14 had 12,000 players.

| | Build | Run | Worst class p99; visibility p99; generator lag p99, ms | Invariants |
|---|---|---|---|---|
| 9 | b286681 | Rehearsal: 3,000 players, one gateway, 7 machines, 25 s measured | 146; 102; 6 | 14 of 14 |
| 10 | 49d0c1c | Standard, 1024 x 1024 stored, 37 machines, 30 s; then a lock leader kill and a zone partition | 109; 151; 15 | 14 of 14 |
| 11 | 554c5a9 | Standard load, 768 x 768, 32 machines, 30 s; then eight faults | 77; 79; 21 | 14 of 14 |
| 12 | 010aa2b | Crowd, 768 x 768, 32 machines, 45 s | 117; 138; 32 | 14 of 14 |
| 13 | 9ae1376 | Full standard, 53 machines | Aborted at second 210 of 390 | Not checked |
| 14 | b95e5a5 | Full standard, on the machines and the edited world of run 13 | 96; 122; 2 | 14 of 14 |
| 15 | 4e0a101 | 30,000 players, 1214 x 1214, 52 machines, 45 s | 285; 221; 3 | 14 of 14 |

Only runs 14 and 15 are valid, because only their generator lag is below 5 ms.

**What closed the gap from 780 ms** (run 4's worst class). No change was measured alone. The servers had gained pipelined
appends, a new gateway output path and an adaptive flush delay. The deployment had 27 stores instead of 119, 5 bot
machines instead of 100, and selected machines. A gateway still exchanges as many packets as in run 4, so the smaller
number of peers and the selection probably matter as much as the code. The only change made for this series is the bots'
heap.

**Where run 14's time goes.** These are upper bounds of histogram buckets over 100 s, except in the last row.

| Interval | p50, ms | p99, ms |
|---|---|---|
| Probe of the lock majority | 3 | 10 |
| Raft commit in the log | 5 | 10 |
| Batch closed until committed, including both | 10 | 25 |
| Wait for a lease, if one is missing | 17 | 42 |
| Arrival at the gateway until its reply | 25 | 50-60 |
| A builder's block edit, at the client | 32 | 80 |

A distant trade adds a handover, and its median is 49 ms. With round trips of 2 to 3 ms, a p99 of 50 ms needs trades
without a handover. Anchoring the acceptance at the sender's position would do that, but would reveal the position to the
recipient, so it was not built.

**Steal time decides the tail.** In run 10, gateways that lost 0.02, 0.16, 0.54 and 1.32 cores had TCP round trips to players
of 8, 12, 13 and 19 ms. The last two raised their flush delay to 138 ms, and sent 18,000-21,000 frames/s instead of
25,000-27,000. The start-up test alternates 0.2 ms of sleep with 0.3 ms of work on every core. It predicts poorly: a machine
with 0.1% lost 18% four minutes later, as a gateway of run 15.

**Generator lag.**

| Guess | Change | Lag p99 |
|---|---|---|
| Wrong: 1,500 bots saturate a loop | 800 per loop | 15 to 21 ms |
| Wrong: the guest's huge pages | Small pages | 32 ms |
| The host's first touch of guest memory | A fixed heap, touched at start-up | 2 ms |

Run 11's samples showed the cause. Shards stalled for 15-25 ms about five times a second, for 100 s, and rarely before or
afterwards. That fits a heap that grows beyond its touched part until the first collection.

**Failovers.** The lock leader kill that had expired 52 sessions expired none in runs 10 and 11; the slowest edits took 364
and 475 ms. The zone partition that had failed 2.4% of edits failed none. Its gateway refused players after 2.5 s, but their
slowest edit took 8.1 s. Run 11's faults were started 14 s late by mistake, and mostly fell into the following phase.

**Cold start.** 27 of 60 sessions expired in the first 3 s of run 10, with five workers on three cores. Workers now load the
rules' classes before they open a session. No session expired in runs 14 and 15, but the slowest first edits took 8.4, 1.6
and 8.9 s in runs 12, 14 and 15.

**Run 13: a stall can overload a gateway's machine for much longer.** The log leader's machine had 7% steal time, so the leader
was paused for 0.6 s in the warm-up, to move it. A batch's commit fell from 14 to 10 ms. One gateway's machine then
retransmitted 3,000 segments/s and used 4 cores instead of 2.6, apparently in soft interrupts. Its JVM paused for 14 ms in
all, and its connections to servers stayed open. All 2,966 of its players logged in elsewhere, and the overload ended after
20 s. With 4,000 players each, one of the other three gateways had repeated bursts of retransmissions. The run would
probably have missed the requirement, and was stopped. Run 14 replaced the overloaded machine, and had no pause.

Still open:

- That overload's cause is unconfirmed. The suspect is the burst of delayed replies, whose queue outlasts TCP's timers.
  Pacing the burst was not built. One gateway of run 11 stalled for 3 s as a lock replica restarted, perhaps in the same way.
  Later, with 3,000 players per gateway, a log leader was cut off for 0.8 s: the p99 was 480 ms for one second and 126 in the next,
  and no gateway was overloaded. Those machines' network path saturates at about 3,500 players, where a queue drains too slowly to
  end, which fits run 13 but does not confirm it. A gateway that stays slow by itself now [loses its players](slow-nodes.md).
- Nearly half of a gateway's packets to and from players are bare TCP acknowledgements, one per frame.
- Players neither leave a slow gateway nor return to a recovered one.

**Cost.** Each run was scripted and rehearsed, and machines were released before the audit. The world was generated on 57
cores in 783 s, with all six replicas on one small machine. Their stopped data directories were then copied to the real
machines, followed by new addresses in the cluster file and `keys renew`.

## Third series

These runs took about 770 core-hours. Machines were not tested beforehand; about ten were dropped between runs for their steal time. Runs
have 12,000 players unless stated. Latencies are of the steady phase where there is one.

| | Run | Worst class p99; generator lag p99, ms | Invariants |
|---|---|---|---|
| 16 | 7abb2fd: 3,000 players, 6 machines, the hosts' default of BBR | 88; 1.5 | Hold |
| 17 | The same machines with CUBIC, and no lock leader kill | 78; 5.7 | Hold |
| 18 | From here with Reno. Faults, 4 gateways | About 330 between faults; 3.9 | Hold |
| 19 | Crowd, 4 gateways, 2,000 bots per 3 cores | 477; 11 | Hold |
| 20 | 30,000 players, 10 gateways | 304; 8.2 | Hold |
| 21 | From here with bots assigned round-robin. Power losses | The cluster did not restart | Not checked |
| 22 | 30,000, 15 gateways; by mistake, five bot machines had 2 cores | 4% failed; 168 | Hold |
| 23 | From here with shedding and the start-up sync. Power losses | See the docs; 7.0 | Hold |
| 24 | 30,000, 15 gateways; a store's machine failed | 109; 2.2 | Not checked |
| 25, 26 | Crowd and faults, 6 gateways, 1,000 bots per 4 cores | 104; 2.2, and see the docs; 2.3 | Hold |
| 27, 28, 29 | 60,000, 120,000 and 30,000 | 161, 366, 109; at most 3.0 | Hold |
| 30 | Full standard; a bot machine failed | Aborted | Not checked |
| 31 | Full standard; a store's machine failed | 88; 2.7 | Not checked |
| 32 | 760 machines | 137; 3.6 | Hold |
| 33 | The first scaling point, with 3 workers | 80; 2.3 | Hold |

Run 31 could have been audited after replacing the store, but its data was reset for the next run before the failure was
noticed. Starting 760 machines took 440 s and 106 core-hours, and the remaining budget did not safely cover 240 more.

**Congestion control.** `ss -ti` showed BBR, which paces each burst at a rate estimated on a mostly idle connection. From run
16 to 17, the median commit on the three worker machines fell from 12, 17 and 14 ms to 8.5, 12 and 10, and a lease wait from 25
to 20. These are bucket bounds from one run each. Nodes select Reno, because the hosts allowed CUBIC only to root. Reno does not
pace either, but was not compared separately.

**A power loss emptied `cluster.yaml` (run 21).** The exports had been unpacked without a sync, minutes earlier, and two zones
could not restart. The bootstrap state was exposed in the same way, including that of a restored backup. Nodes now sync these
files when they start, and run 23 restarted with the same procedure.

**Gateways set the tail.** In run 18 one gateway lost a core to steal, and had a p99 of 300 ms against the others' 100. In run
20 most gateways queued packets even without steal. Three changes took 30,000 players from 304 to 109 ms, and were measured only
together: 2,000 players per gateway instead of 3,000, one gateway per bot machine, and [shedding](load-shedding.md). The second
helps only because the tunnel merges packets to one peer: 67,000 packets/s became 32,000 outer ones in run 20, and 47,000
became 15,000 in run 24. Real players have an address each. Shedding moved players off starved machines in runs 27 and 32, and
did harm in run 28.

**Leaders slow down with their packet rate.** The lock leader's median commit was 6 ms at 16,000 packets/s (run 24), 7 at 20,000
(run 27) and 12 at 27,000 (run 18, on 3 cores). Lease and fence requests were batched for 1 ms regardless of the worker count. That
interval is now 80 us per worker, from 1 to 2.5 ms. Run 28 had 7 ms at 30,000 packets/s with it; there is no run without it.

**Fewer workers cost less.** For 12,000 players, 60 workers use 8.1 cores and 3 use 1.5, because the cost is per batch. The log
leader's packets fall from 25,000 to 5,000 a second.

Still open:

- At 120,000 players, even gateways that had shed half their players queued packets. Each exchanges small messages with 30
  workers, 30 stores and 59 gateways. Assigning players to gateways by region, described below, was not built.
- Leadership does not leave a starved machine. At second 126 of run 28 the log leader's steal time rose to a quarter. Its median
  commit went from 10 to 20 ms, and one follower fell behind and needed a snapshot.
- A restarted worker gets areas back while it is still too slow for them (run 23).
- [Cheaper handshakes](handshakes.md) came after run 26, and the partition was not repeated.
- In run 23, a few edits waited up to 6.5 s after a store was destroyed, about until its keepalive timeout, although reads are
  hedged. The loss of a store in run 31 delayed no edit beyond 250 ms.
  The likely cause is logins, not reads or the keepalive. A gateway moved 20,000 subscriptions a second in the order of partitions,
  and a login, with the edits behind it, waited for its partition's turn: seconds with a few stores, but not with run 31's many.
  A store that went silent for 14 s without logins delayed no edit beyond 301 ms in its first 10 s. Partitions with a waiting login now move first
  (`ViewTest.loginAndThenBusiestViewsLeaveSilentStoreFirst`). The wait itself was reproduced only in that test's small form.

## One million players

This is arithmetic from run 28, not a measurement.

| Quantity | At one million | Consequence |
|---|---|---|
| Edits and machine steps | 2.8 million/s, about 270 MB/s | Eight logs at the measured ceiling with 1.5x headroom, and atomic edits across logs |
| Lock requests; leases | 450,000/s; 26 million | Lock groups by region, to bound snapshots and failovers |
| Gateways at 2,000 players | 500, sending 7 GB/s | Presence can no longer connect all pairs |
| Workers at 11,000 edits/s | 250 | Change A would give 31 ms batches, so each log needs its own workers |
| Server cores in use | About 900 | |

With players on random gateways, 125,000 gateway-worker connections would each carry 17 edits/s, and nothing would batch.
The first step is therefore to assign players to gateways by region. Each region then has its own workers, log and lock
group, and only edits across a border pay for coordination.
