# Failover time

The goal was a longest chunk outage of 500 ms after a leader kill. Commit 823ed63 had 995 ms for the lock service on one
machine. On separate machines (journal/design/scale.md) it expired 52 of 60 sessions, failed 2.4% of edits in a zone partition,
and needed 33 s after a total power loss.

## Method

- `OutageDurationTest` times each fault in the simulator. It shows timeouts and round trips without processor time.
- `LockFailoverBenchmark` runs three real lock replicas with 2 million leases, on 6 to 8 cores.
- Shortened copies of `faults.yaml` ran 14 processes and their bots on 8 cores, at a quarter, an eighth or a tenth of
  the load. All 14 invariants held in each run.

**Each scenario figure is one run, on a shared machine, and `bench` marked every run invalid for generator lag.** Other
changes landed between the runs, so a difference between two of them is not the gain of one change.

## Leader failover

| Slowest grant with 2 million leases, ms | Leader killed | Leader paused | A replica returns |
|---|---|---|---|
| 823ed63, 60 sessions | 910; 842 | 929 | 21; 34 |
| Changes 1 and 2, 60 sessions, two runs | 319; 230; 283; 300 | 386; 388 | 23 to 35 |
| With change 3, 240 sessions | 288; 247 | 378 | 41; 26 |

No session expired or passed its local deadline in these runs.

1. **Lock clients stay connected to every replica**, through the `LeaderConnection` that log clients had. Before, each
   worker made new TLS handshakes and followed a redirect. On separate machines with 60 workers, the slowest edit after a
   leader kill fell from 3,596 to 364 ms, and no session expired. The cost is two more connections per protocol and client.
2. **The first election round has no random delay.** It had 0-50 ms, plus 50-100 ms if the other follower was in an
   fsync or had not noticed the loss. Starting at once would split the vote, so a follower withdraws when it grants a
   pre-vote to a longer log or a lower id. In the simulator a leader kill now delays no edit beyond 36 ms.
3. **The election timeout is 240 ms, not 300.** It stays above one TCP retransmission (200 ms). No run had an election
   without a fault, except during the replay after a total power loss (below).

**Wrong assumption: that a kill closes the sockets at once.** A lock replica with a 1 GiB heap took 160-335 ms to exit
after SIGKILL, and Linux frees a process's memory before it closes its descriptors. A kill can therefore cost as much as
a pause, which is why the timeout matters.

A snapshot of 2 million leases blocked the receiving follower's loop for 478 ms. Restoring on another thread would have
needed a two-phase `StateMachine` and a queue for entries that commit meanwhile. Instead `LongTable` finds the bucket
boundaries by binary search, and decodes a bucket on first use: 21 and 38 ms, with the same file format.

## Partitions

| Fault | Problem | Change | Slowest simulated edit, ms |
|---|---|---|---|
| A leader receives nothing | Its heartbeats suppressed the election for 900 ms, and followers then waited 300 more | It steps down after one timeout, and closes its connections | 314, with the 300 ms timeout |
| A worker receives nothing | On a standing connection it would keep renewing | At most one unanswered renewal | 1,528 |
| The lock leader and a worker die together | Every session got 500 ms extra to find the leader | Only while most workers have not renewed | 1,521 |
| A zone is cut off, with a gateway | The gateway waited for its connections to close | `IsolationDetector` | 2,772 |

The first detector accepted any worker's answer. In a zone partition the gateway still reaches that zone's workers, and
the slowest edit took the whole 6 s of the fault. The second version disconnected all players when the lock quorum was
lost, because stalled workers had meanwhile stopped answering pings. Only a real run showed that; it now has a test.

The third version trusted a worker's answer while the connection to the lock leader was open, which lasts 1.6 s into a partition. Only then did its 2 s begin (hang-27).
It now needs a message of the leader from after the stall. In `ZoneOutageTest`'s first 12 seeds, the slowest edit fell from 3.1-3.7 s to 2.0-2.2 s in the six that the
change affects, and the worst is 2.4 s. The 6 s that hang-27 reported were under the standard load on real processes, which this does not measure.

On separate machines a 4 s partition had delayed edits for 7.2 s. TCP's backoff can explain that: on loopback, with a socket
filter that dropped packets for 4 s, data arrived 2.9 s after the filter was removed, and 0.7 s with `TCP_RTO_MAX_MS`
at 1 s. Nodes now set that option where Linux has it. Injected partitions hold bytes above TCP, and cannot show this.

## Restarts

A restart costs processor time, which the running nodes then lack.

| Until a node listens, on 2 cores | Elapsed, s | Processor time, s |
|---|---|---|
| 823ed63 | 1.9 | 3.4-3.6 |
| Only the class-data archive | 1.0-1.4 | 1.9-2.4 |
| The same with `AOTClassLinking` (rejected) | 1.3-1.5 | 2.3-2.7 |
| Only key stores without key derivation, on a later build | 1.6-1.7 | 2.9 |
| Both | 0.9-1.1 | 1.6-1.7 |

journal/design/runtime.md rejected the archive because of its training run. Now the first start is that run, and a node writes
the archive 15 s later at the lowest priority (6 s, 44 MB). Half of the remaining time is compilation.

`AlwaysPreTouch` took about 2 s of processor time in each large node before its first class ran, and cancelled the
archive's gain. `HeapReservation` commits the pages after the start instead.

| 1 s power loss of all 14 nodes on 8 cores | Longest chunk outage, s |
|---|---|
| Before; a tenth of the load | 29.7 |
| Archive, with pre-touching, and with three nodes being profiled | 25.8 |
| All of the above; an eighth of the load | 18.5 |

In the last run, starting took 5 s, elections and log replay 4.5 s, and logins and cold caches the rest. Edits still
exceed their 10 s timeout. Both first leaders stepped down while their followers replayed, so a leader now waits ten
timeouts for followers that have not rejoined. That change was not timed.

Traffic returns gradually. These four changes were not measured separately:

- A new worker keeps 1/32 of its share for 3 s, and gateways connect to it before their first request.
- A restarted store gets reads back over 30 s, and views at one partition every 300 ms instead of every 50.
- A store that had caught up made every worker list all of its machines again at once. Workers now spread that over 25 s.
- Terrain is regenerated after a repair's copies, on a sixteenth of the threads.

The worst one-second p99 during a zone's return was 937 ms at first, 544 ms with the archive, and 74 ms at the end (that
zone had no gateway).

## A store's failure

A gateway has all its views at the store in its zone, and moved them as fast as the other stores answered. That delayed
edits for two seconds, probably through the workers' reads. A run that killed the store of a zone without a gateway showed nothing.
A gateway now moves one partition at a time, and about 20,000 subscriptions a second.

| p99 in the two seconds after the kill, at a quarter of the load | ms |
|---|---|
| Without the limit, two runs (the second after an overloaded warm-up) | 323, 279; 614, 580 |
| With it, one run | 90, 63 |

The p99 of that run's 9 s phase was 103 ms, as high as before the kill. The limit's cost is arithmetic, and was not
measured: with 100,000 subscriptions, the last partition's views, and logins that need it, wait 5 s.

## faults.yaml at a quarter of the load

The second run predates the limit above. Both had shortened phases; the first had cold caches and a longer warm-up.

| | 823ed63 | After |
|---|---|---|
| Longest outage: lock leader killed; paused, ms | 551; 606 | 254; 464 |
| Longest outage: log leader killed; worker paused, ms | 389; 2,230 | 270; 1,713 |
| `recovery_s`: paused worker; log failover; lock quorum loss | 4; 8; 4 | 0; 0; 1 |
| p99 in the store's failure, ms | 246 | 173 |
| `reconnect_p99_ms` | 3,117 | 1,957 |

In the second run, one cold worker lost its session during the logins before the first fault.

## Other faults

At a tenth of the load:

| Fault | Result |
|---|---|
| 200 ms fsync on the log leader | p99 50 ms, as without it |
| The log leader receives nothing | Longest outage 439 ms, with the 300 ms timeout |
| The busiest worker is killed | Longest outage 1,655 ms |
| Rolling restart of a lock replica, the log and two stores | One-second p99 of 43 to 120 ms |
| A log replica and a store lose their disks | Redundancy restored in 8.6 s; p99 86 ms |

With eight concurrent copies, 256 partitions took 11 s while terrain generation shared the writing thread, and 4 s after
generation was deferred.

A killed worker costs a session term. Expiring its session when its connection closes was rejected: a close does not
prove that the process has stopped using its leases.
