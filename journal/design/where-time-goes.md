# Where the time goes

## Questions for separate machines

1. Does the target deployment (4 gateways, 60 workers, 12,000 players) hold a worst p99 of 50 ms, or 1.6 times that of a relay with the same hops?
   One machine has no network round trip and no packet limit. This needs 40 machines.
2. Is every saved edit kept when one zone, and then all, lose power under load, and are edits normal within 20 s of the restart?
   On one machine, RocksDB's unsynced writes stay in the page cache. This uses the same 40 machines.
3. What breaks with the 280 stores and 2,048 partitions that 2 TB need? One machine ran 12 stores with that many partitions, and has no memory for 280.
   Eight stores share each of 36 machines, and hold a hundredth of the data.
4. What limits 60,000 players, and does a lock failover then stop no chunk for over 1 s? One machine carries 24,000. This needs about 110 machines.
5. Do the changes that follow from 1 and 2 bring the restart within 20 s? This repeats that run with shorter phases.
6. Does one store of a 2 TB world, with 21 GB on one core, fit its machine's disk through a bulk load, a rebuild and an audit, and how long does each take?
   The 2 TB run can be afforded only once. Three such stores and a small load answer this, on 13 machines.
7. Does everything work with all 2 TB stored in three copies: the standard load, the rebuild of a wiped store, `world compare` and the audit? This needs 288 disks.
8. How do the two flush delays change the packets and the latency of a gateway with 2,400 players? Loopback has no limit on packets. This needs 20 machines.
9. With fewer frames per player, do 60,000 players have a worst p99 of 100 ms? The limit was the packet rate of the machines' network, which loopback does not have.
10. That run had 87 cores of steal time. Are other machines quiet enough to repeat it? Twenty run a short loop.

## 12,000 players on 40 machines

The job is `standard.yaml --size full` at 06cf1059, followed in the same run by the two power losses. It departs from the scenario in two
ways: the world has 1024 x 1024 chunks, because the whole map needs 30 of these stores' disks, and 8 machines run the bots instead of 100.
The machines were virtual, with 163 cores: 3 lock replicas and 6 stores of 3 cores, 3 log replicas of 4, 4 gateways of 6, 15 of 4 with four workers each,
8 of 4 for bots, and a coordinator of 8. Their hypervisors took **21 cores of steal time**. All 14 invariants held, and no edit failed
before the power losses. `bench` marks the run invalid, for a generator lag of 5.2 ms at p99 against a limit of 5.

`testing/multi-host/sample-host.py` read `/proc/stat`, each thread's `schedstat`, `/proc/diskstats` and the nodes' metrics on every machine. It also
timed five kernel-only round trips a second to one log replica: 3.7 ms at the median and **29 ms at p99** under load, and 2.6 ms at best.

### The table

The shares are of all core time of the named machines, from the start of the phase to its 90% point. *Computing* is the JVMs' user time. *Sending* is their
kernel time plus all time outside them, which is mostly the machines' user-space network tunnel. *Disk* is I/O wait. The rest is idle.

| Phase | Took | Limit, and how it was counted | 50%, 90%, all machines | Computing, sending, disk, steal, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Generating 16 GB | 62 s | 50 s: 894 core-seconds on 18 cores. Each copy generates the same terrain. | Stores: 54, 62, 62 s | Stores: 76, 11, 1, 3, 9 (first run) | Slower machine: the same 2.7 GB took one store 169 core-seconds, and another 134 |
| Stocking, 253,000 edits | 37 s | 7 s at the 35,400 edits/s of the steady phase | One coordinator | Workers: 18, 6, 0, 8, 68 | Waiting: four steps in sequence, each with at most 12,288 edits outstanding, on cold JVMs |
| 12,000 logins with views | 25 s | 14 s: 10.7 GB through four gateways that sent 756 MB/s of plain TCP | Bots: 25, 25, 25 s; the first at 23 | Gateways: 24, 22, 0, 7, 47. Stores: 20, 33, 11, 8, 28 | No tail. Gateways sent at 59% of their links, and the stores read cold files. In the first run one bot machine took 36 s against a median of 29. |
| One edit: typical, slowest 1% | **32 ms, 172 ms** | 20 ms: five round trips of 3.7 ms and an fsync of 1.1 | p99 by bot shard: 108, 202, 212 ms | Gateways: 10, 27, 0, 7, 56. Workers: 11, 16, 0, 17, 56. Lock: 6, 34, 6, 22, 32. Log: 5, 17, 3, 10, 65. Stores: 10, 15, 2, 12, 61 | Slower machines. The last two shards share one with 0.8 cores of steal time. Edits through the gateway with 1.0 had a p99 of 141 ms, and through one with 0.2, of 76. |
| Return of one zone | Ready after 22 s; edits were saved throughout | 2.4 s: the start of a JVM | Workers ready: 18, 21, 22 s | Not separated from the load | Waiting: a returning worker counts as ready only once it has its regions back |
| Restart after all lost power | **17 s** to the first save; 28 s to a p99 below 1 s | About 8 s to the first save: the log was ready after 5.9 s, and the stores after 8.7 | Nodes ready: 16.4, 16.8, 17.0 s. Players back: 22 s at the median, 28 at p99 | Workers: 50, 14, 0, 4, 32. Gateways: 14, 12, 0, 6, 68. Lock: 30, 19, 0, 9, 42 | Waiting for the lock service, which was ready after 15.7 s; see below |
| Audit: export of 7 GB | 51 s | 37 s: one coordinator at the 189 MB/s of a machine's mean link | Stores: 38, 40, 40 s | Stores: 15, 10, 0, 8, 67. Coordinator: 31, 21, 0, 15, 33 | Waiting for the one receiver |
| Audit: checking 19 million edits | 80 s | 66 s: 526 core-seconds on 8 cores | One coordinator | Busy 82, steal 3, idle 15 | |

A block edit and a trade between distant players spent this many ms in each [stage](../../docs/benchmarks.md#latency-breakdown):

| | `generator` | `player_link` | `worker_link` | `worker_queue` | `lease_wait` | `batch_timer` | `probe` | `commit_log` | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Edit, typical | 0.8 | 7.9 | 5.7 | 0.1 | 0.1 | 3.8 | 5.3 | 8.4 | 32.2 |
| Edit, slowest 1% | 5.8 | 98.2 | 34.9 | 0.9 | 2.8 | 2.5 | 12.2 | 14.8 | 172.0 |
| Trade, typical | 0.0 | 8.2 | 5.8 | 0.5 | 17.6 | 0.1 | 5.3 | 8.5 | 46.0 |
| Trade, slowest 1% | 0.0 | 77.1 | 27.3 | 1.9 | 47.6 | 0.5 | 13.7 | 14.6 | 182.5 |
| Edit in the first run, typical | 0.8 | 8.5 | 6.3 | 0.1 | 0.3 | 3.5 | 4.3 | 12.1 | 35.8 |
| Edit in the first run, slowest 1% | 5.7 | 90.3 | 15.2 | 1.3 | 4.2 | 3.4 | 8.5 | 132.8 | 261.3 |

The first run was of c00e5ff3, on the same machines 17 minutes earlier, with 17 cores of steal time and a worst p99 of 171 ms. **It could not be audited:**
the default audit trail is a tenth of the volume, 0.8 GB here, and the stores had deleted its oldest records.

### Answers

1. **50 ms is missed: the worst p99 is 142 ms.** The relay misses it too, which has the same hops, timers, packet rates and fsync, and no TLS, rules or leases.
   Between the two runs its three rounds had a p99 of 144, 126 and 61 ms, and medians of 46, 29 and 25, with 18 cores of steal time. 142 ms is 1.13 times
   its median round, and within the required 1.6; the first run's 171 ms is 1.37 times. Against its best round both miss. Even with 360 edits/s it had 51 to 87 ms.
2. **Nothing saved was lost. The 20 s are missed.** The zone's loss failed 13 edits, with a p99 of up to 5.3 s in its first seconds. After its restart the worst second had 789 ms,
   while players moved to the cold gateways; from 11 s on it stayed below 500. After the loss of all, the p99 was below 1 s after 28 s, and near its earlier level after 35.
   `recovery_s` is infinite for both, because this noise alone passes its 200 ms every few seconds.

### What follows

- **Edits wait; no machine is busy.** The busiest event loop, a gateway's, ran for half of the time. A typical edit is within 1.6 times the limit, and
  its 12 ms above it are mostly the four batch timers. Shorter timers made the relay slower in two of three rounds.
- **The tail is steal time.** A gateway or a bot machine that stalls cannot be bypassed for the edits that it holds. A Raft leader can: in the first run the log's leader lost
  over 30% of its time in 69 of 300 s, in which the median edit took 49 ms instead of 31. It got one verdict, and handed over to the worse follower.
  Leaders now [avoid steal time](leader-placement.md).
- **Packets cost more than Java.** A gateway's 71,000 packets a second took 1.3 cores outside its JVM, which used 0.9.
- **The lock service delays a restart.** When all replicas restart, each must answer before any counts. The one with the most steal time started after 7.4 s,
  voted after 9.9 s, and then answered nothing for 5 s, which deposed the first leader. It had 30,000 entries to apply, or 100 s of log.
  Followers now apply a backlog in slices, as leaders did. Replaying before the election would also overlap the leader's share, but the log's replay
  recognizes an old acceptance of a rollback by its term, which an election must first have raised.

### After the changes

Question 5 ran at 51ba386d, on 40 other machines of the same sizes with only 6 cores of steal time, with warm caches and 60 s of steady load. It has the leaders' rule, the followers' slices and
[deferred compilation](deferred-optimization.md), so it shows neither their separate gains nor how much came from the quieter machines. The run is valid, and all 15 invariants held.

| | Before | After |
|---|--:|--:|
| Typical edit; slowest 1%; worst p99, ms | 32; 172; 142 | 33; 112; 113 |
| All lose power: lock service ready; first save; p99 below 1 s, s after the restart | 15.7; 17; 28 | 10.0; 11; 23 |
| `recovery_s` after the loss of all (limit 20) | Infinite | **25** |
| `recovery_s` after a zone's loss (limit 20) | Infinite | **37** |

The lock replicas had 14,000 to 23,000 entries to apply, and their first leader stayed. The 12 s after the first save go to logins and the backlog of edits.
The zone held two of the four gateways. The other two then had 79,000 and 112,000 packets a second, 3,600 retransmissions a second, and kernel-only round trips of 1 and 2 s at p99, so edits
took up to 4.3 s until players had moved back. None failed. That is the limit of the next section.

## 60,000 players on 142 machines

The job is `testing/multi-host/scenarios/fivefold.yaml`, which is half of `tenfold.yaml`, on 94746a71 with the followers' slices. The 473 cores were 3 lock replicas of 4, 3 log replicas of 6,
30 stores of 3, 30 gateways of 4, 15 workers of 3, 60 bot machines of 3 and a coordinator of 8. Steal time was 13 cores. The run is valid, all 14 invariants held, and no measured edit failed.
**The worst p99 is 147 ms, against a limit of 100.**

| Phase | Took | Limit, and how it was counted | 50%, 90%, all machines | Computing, sending, disk, steal, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Generating 309 GB | 299 s | 202 s: 18,150 core-seconds on 90 cores | Stores: 218, 245, 299 s | Stores: 75, 9, 0, 3, 12 | Slower machine: the last lost 109 core-seconds to steal time, and needed 742 for what took the first 496. No other store can take its partitions. |
| Stocking, 1.26 million edits | 69 s | 7 s at the 170,600 edits/s of the steady phase | One coordinator | Workers: 10, 12, 0, 1, 78 | Waiting, as above |
| 60,000 logins with views | 55 s | 38 s: the stores' core time, if they had never been idle | Bots: 53, 55, 55 s; the first at 47 | Stores: 21, 41, 4, 2, 30. Gateways: 24, 32, 0, 2, 42 | No tail |
| One edit: typical, slowest 1% | **42 ms, 221 ms** | 11 ms: five round trips of 2.0 ms and an fsync of 1.4 | p99 by gateway: 109, 187, 428 ms | Gateways: 12, 40, 0, 2, 46. Workers: 12, 26, 0, 3, 57. Lock: 6, 32, 4, 8, 50. Log: 7, 17, 3, 2, 70. Stores: 13, 23, 2, 3, 59 | Slower machines: the three last gateways are among the slowest processors, and retransmitted 35 to 46 segments a second against a median of 9. Two got verdicts. |
| Lock failover, 1.7 million leases | **658 ms** for the chunk that waited longest | Not counted; the same measure was 806 ms without a fault | 52 of 60 bot shards had no later second with a p99 above 200 ms | As in the steady phase | Not separable from the steady phase's slow seconds |
| Audit: export of 15 GB | 113 s | 81 s: the coordinator's core time on 8 cores | Stores: 93, 100, 102 s | Coordinator: 54, 18, 0, 6, 22 | Waiting for the one receiver |
| Audit: checking 36 million edits | 262 s | 230 s: 1,840 core-seconds on 8 cores | One coordinator | Busy 88, idle 12 | |

| | `generator` | `player_link` | `worker_link` | `worker_queue` | `lease_wait` | `batch_timer` | `probe` | `commit_log` | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Edit, typical | 0.8 | 13.1 | 10.8 | 0.2 | 0.2 | 2.2 | 3.8 | 11.0 | 42.1 |
| Edit, slowest 1% | 2.6 | 146.0 | 51.7 | 1.5 | 0.7 | 2.1 | 4.6 | 11.8 | 221.0 |
| Trade, typical | 0.0 | 13.5 | 11.0 | 0.4 | 13.5 | 0.2 | 3.7 | 10.8 | 53.2 |
| Trade, slowest 1% | 0.0 | 141.0 | 46.9 | 1.7 | 18.3 | 0.4 | 4.9 | 12.3 | 225.6 |

**The limit is the packet rate of the gateways' machines.** The two links that pass them take 198 of the slowest edits' 221 ms. At 44,000 packets a second, their kernel-only round
trip was 7.9 ms at the median and 31 ms at p99; the other servers had 1.5 to 2.4 and 8. Their steal time was 0.07 cores, and their event loops ran for 0.38. A gateway
sent 15,600 frames a second, or 7.8 per player, which with one TCP acknowledgement each would be 70% of its packets. The remedy is fewer frames of views while the gateway's round trips rise.
It is not built. Behind the gateways there is room: no event loop ran for more than 0.49 cores, and the p99 of machine steps was 42 ms.

All players start at once on cold JVMs, and over 1% of their edits failed in each of the first 45 s.

**The first attempt was invalid.** It had 2,000 bots on each of 30 machines of 3 cores, at 899f3088, with 34 cores of steal time. The bots' collectors ran without a break in their 1.4 GiB,
and two machines needed 130 s to catch up. Gateways counted 1,100 logins a second early in that time, of which redirects explain 470; the SDK may take its own lag for a silent gateway.
The generator lag was 17 ms, the worst p99 2.7 s, and 0.2% of the edits failed. The invariants held, and the failover stopped a chunk for 454 ms. Bots on their own machine now get about twice the heap.

## 288 stores

`many-stores.yaml` at 9350b7fb, with the leaders' rule for steal time, had 2,048 partitions and 20 GB per copy. Eight stores shared each of 36 machines of 4 cores; workers' machines had 3, and the rest was as for 12,000 players.
Nothing broke: the bulk load took 37 s, a wiped store had its 234 MB back after 10 s, `world compare` matched 60 GB in 16 s, and all invariants held. But **a typical edit took 73 ms, and the worst p99 was 314**.
The 47 cores of steal time explain part of it. The rest is messages whose number follows the stores, not the load:

| Messages a second | 6 stores | 288 stores | Why |
|---|--:|--:|---|
| Stores to each gateway | 350 | 8,000 | A store that a gateway does not use still sends 20 heartbeats; the others send up to 40 updates |
| The log's feed | 700 | 16,800 | Capped at 20,000. One follower sent all of it, while the other was judged slow. |
| The log leader's position and heartbeats | Under 2,000 | 13,900 | 20 a second on each of a store's two connections |

The log leader's machine had 48,000 packets a second, and the `commit_log` stage took 27 ms instead of 8. None of these rates was lowered: they bound how soon a client leaves a lagging store or replica, and the positions
are the witnesses that reveal a rollback. A real 2 TB world needs ten stores, not 280. Expect that run to show correctness and repair times on these machines, and to miss the latency limits.
