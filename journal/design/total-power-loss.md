# Power loss of all servers

## Problem

After a power loss of all nodes under full load, edits timed out for [13 to 19 s](reconnects.md). It was not known how much
of that comes from sharing one machine, and how much from waits that separate machines would have too.

The scenario was `operations.yaml` reduced to 2,000 players, 50,000 timers, 256 x 256 chunks, 2 gateways and 2 workers, with
one `power_loss` of all 13 nodes for 1 s. Servers and bots shared 8 cores, at times with other work. Every run exceeded the
limit on generator lag, so the times describe a saturated machine. All 14 invariants held in each compared run.

## Timeline

Temporary log lines recorded each step with the thread's `/proc/thread-self/schedstat`. This is the run with the fewest
failed edits (23%) before the change. The last two columns are cumulative for the event loop of the node that ends the step.

| Step | Seconds after the fault | Running, s | Waiting for a core, s |
|---|---|---|---|
| All processes are launched | 1.5 | | |
| The last log replica starts its event loop (main thread) | 4.0 | 0.6 | 1.6 |
| It has read its disk and listens | 4.9 | | |
| It is elected | 5.8 | | |
| The lock leader has replayed its log | 6.2 | 0.8 | 1.6 |
| Gateways accept players | 6.4 | 0.5 | 1.2 |
| The log leader has replayed its log | 8.2 | 1.3 | 2.4 |
| Its followers have too | 8.8 | 1.3 | 2.5 |
| Workers have sessions | 9.3 | 0.8 | 1.8 |
| One store serves all partitions | 10.7 | 0.9 | 3.0 |
| First login | 10.8 | 1.0 | 3.0 |
| First committed player edit | 12.5 | 1.5 | 3.9 |
| 900 logins at each gateway | 15.2 | 1.7 | 6.4 |

**Most of the time is CPU starvation.** From its launch until it had replayed, the log leader ran for 1.9 s, waited 4.0 s
for a core, and slept for about 1 s. The other loops waited about two to four times as long as it ran.

The simulator has no processor time, so it shows the remaining waits alone. With 600 players, 256 partitions and three seeds,
all nodes served 0.3 s after the restart (0.55 s once). The first edit was saved after 0.3 to 0.8 s, and the last after 1.0 to 1.7 s.

| Suspected wait | Finding |
|---|---|
| Election among recovering replicas | Needs all three, which is a safety rule, and one election timeout from the start. |
| Old sessions' terms | No wait. A new worker process ends its old session at once. |
| Start-up order | Replay follows the election, and stores catch up after the replay. Both depend on knowing what is committed. |
| Client reconnection | Up to 1 s, without growth. It spreads the logins, so it stays. |
| Login timeout of 5 s | All attempts start within 1 s of the port's opening, so they also time out together. In 10 of 12 runs a gateway accepted over 1,500 connections for 1,000 players. The other two runs had the fewest failed edits. In simulated time it costs at most 1 s. |
| Followers that replay late | They finished about 3 s after the leader in three runs, and it stepped down in two of those. They ran about as long as the leader, and waited longer for a core. |
| Subscriptions of waiting logins | Avoidable; see below. |

## Subscriptions of waiting logins

A login subscribes to its player record. Logins that arrive before the stores therefore leave a few subscriptions in every
partition, and a gateway moved [one partition per message](failover.md) from a store. It now moves partitions together until
they have 128 subscriptions. A larger partition still ends its batch, and the limit of 20,000 a second is unchanged.

| Simulated; the log starts 3 s after the rest | From its start to the last of 600 edits, three seeds, ms |
|---|---|
| 1 ms round trip: before; after | 830, 830, 930; 490, 500, 490 |
| 3 ms round trip: before; after | 980, 1,100, 1,060; 590, 590, 590 |

In `ClusterRestartTest`, all 300 logins complete within 100 ms of the first, against 96 before.

| Real processes, alternating runs | First committed edit, s | Failed edits in 30 s, % |
|---|---|---|
| Before | 11.5, 13.5, 14.1, 16.0, 12.5, 11.4 | 31, 38, 42, 35, 23, 39 |
| Batched moves (chosen) | 10.8, 15.1, 18.3, 15.8, 12.2, 12.6 | 14, 40, 48, 40, 17, 30 |
| The same, and listening later (rejected) | 13.0, 13.9, 18.9 | 40, 51, 81 |

**On one machine the change has no measurable gain**, because the runs vary by more than the wait that it removes. In its
second run, 4 s passed between a fully serving store and the first login. The cause is unknown; in the six later runs,
which logged more steps, that took at most 1.6 s.

## Listening later

Gateways open their port once they know a live worker, which was meant to keep handshakes from slowing the start. After a
power loss, the lock leader still lists the dead workers' sessions, so the port opens about 4 s before a login can succeed.
Each gateway spent almost 5 core-seconds in that time.

Commit aeceb84 waits for an answer from a worker with a session. The first edit was no earlier, and the handshakes then competed
with the first players' edits and views: the slower gateway had 500 logins after 25 s or more, instead of 11 to 20 s. In the third
run, other work also took more of the cores. It was reverted.

## What remains

Processor time: JVM start-up, log replay in uncompiled code, and TLS handshakes. The log had about 14,000 entries and no
snapshot, and `consensus.snapshot_entry_count` allows 50,000. A lower count was not tried, nor were separate machines.
