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

`two-terabytes.yaml` at a hundredth of its size, at 9350b7fb, with the leaders' rule for steal time, had 2,048 partitions and 20 GB per copy. Eight stores shared each of 36 machines of 4 cores; workers' machines had 3, and the rest was as for 12,000 players.
Nothing broke: the bulk load took 37 s, a wiped store had its 234 MB back after 10 s, `world compare` matched 60 GB in 16 s, and all invariants held. But **a typical edit took 73 ms, and the worst p99 was 314**.
The 47 cores of steal time explain part of it. The rest is messages whose number follows the stores, not the load:

| Messages a second | 6 stores | 288 stores | Why |
|---|--:|--:|---|
| Stores to each gateway | 350 | 8,000 | A store that a gateway does not use still sends 20 heartbeats; the others send up to 40 updates |
| The log's feed | 700 | 16,800 | Capped at 20,000. One follower sent all of it, while the other was judged slow. |
| The log leader's position and heartbeats | Under 2,000 | 13,900 | 20 a second on each of a store's two connections |

The log leader's machine had 48,000 packets a second, and the `commit_log` stage took 27 ms instead of 8. None of these rates was lowered: they bound how soon a client leaves a lagging store or replica, and the positions
are the witnesses that reveal a rollback. A real 2 TB world needs ten stores, not 280. Expect that run to show correctness and repair times on these machines, and to miss the latency limits.

## 2 TB on 328 machines

### The rehearsal

Question 6 ran at 5ac981fa on 13 machines of one core, apart from the coordinator's four, with 160 players and 21.5 GB on each of three stores. The idle round trip was 2 ms, and a store had up to 16% of steal time.
The bulk load took 279 s and left 3.7 GB free. A wiped store served again after 252 s, a restart took 11 s, and `world compare` matched in 128 s. The run was not audited.
Every file was ingested into the last level, so no compaction needed space. It changed three things:

- With 288 stores, the fullest would have come within 1 GB of the load's reserve. The run has 294, with at most 21 partitions each.
- A store's machine had only 0.8 of its 4 GiB left during the rebuild, so stores got a heap of 1,700 MiB instead of about 2,300.
- One store exported 200 MB/s. With 32 partitions in progress, all read from one zone at first, and pages of 1 MiB, the audit would have used a tenth of the stores and 6 million requests.
  It now has one partition per store in progress, in pages of 8 MiB.

### The run

`two-terabytes.yaml` ran once, on bc68eb86 with that export: 40,005,625 chunks of 50,000 bytes, in three copies of together 6.03 TB. The 424 cores were 294 stores of 1, 3 lock replicas of 3, 3 log replicas of 4,
4 gateways of 6, 15 machines of 3 with four workers each, 8 of 4 for bots, and a coordinator of 8. Steal time was 52 cores. The round trip was 4.7 ms before the load. Under load, the probe's target was a log replica that lost half
of its time, so its 50 ms describe no other path.

**All 15 invariants held for 21 million measured edits, and no player's edit failed.** The wiped store was rebuilt, and `world compare` found no difference.
**The latency limits are missed,** with a worst p99 of 276 ms before the wipe and 466 after it, and 9,276 of 5.9 million machine steps were skipped. The run is invalid as a measurement of latency, for a generator lag of 13 ms.

| Phase | Took | Limit, and how it was counted | 50%, 90%, all machines | Computing, sending, disk, steal, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Bulk load of 6 TB | **745 s** | 305 s: 89,700 core-seconds on 294 cores | Stores: 301, 484, 745 s | Stores: 41, 14, 1, 6, 38 | Slower machine: one needed 594 core-seconds and lost 148, where the median needed 233. Its two peers waited for each of its steps. |
| Audit: checksums of 2 TB | 105 s | 30 s: 8,800 core-seconds | Stores: 58, 73, 105 s | Stores: 17, 20, 4, 8, 51 | Slower machines, and a random share of the partitions |
| Stocking, 253,000 edits | 51 s | 7 s, as above | One coordinator | Not separated | Waiting, as above |
| 12,000 logins with views | 61 s | 14 s, as above | Bots: 49, 60, 61 s | Gateways: 17, 25, 0, 14, 44. Stores: 11, 11, 0, 8, 71 | Not established; the bots' machines lost a quarter of their time |
| One edit: typical, slowest 1% | **114 ms, 611 ms** | 25 ms: five round trips of 4.7 ms and an fsync | p99 by bot shard: 421, 453, 456 ms | Gateways: 17, 28, 0, 8, 46. Workers: 14, 20, 0, 18, 49. Lock: 10, 30, 2, 20, 38. Log: 14, 26, 1, 19, 40. Stores: 7, 11, 0, 10, 72 | No tail: all wait for the log, and at gateways with 82,000 packets a second |
| Rebuild of 19.5 GB, under load | 308 s until it served; **378 s** until all copies were verified | 302 s: its own core-seconds, on its one core | One store | 38, 43, 2, 16, 1 | Its core. Its two sources were idle for 35% and 50% of the time. |
| `world compare` of 6 TB | **170 s** | 62 s: 18,100 core-seconds | Stores: 70, 97, 169 s | Stores: 24, 32, 10, 8, 26 | Slower machines: 115 core-seconds and 38 of steal time, against 47 and 3 |
| Restart of all storage after SIGKILL | 60 s | 11 s, as in the rehearsal | Stores: 58, 58, 60 s | Stores: 51, 20, 0, 10, 20 | Waiting for the log. Its slowest replica won the election, had a write stall for 20 s, and handed over after 42. |
| Audit: trails, and checksums of 6 TB | 235 s | 84 s: 24,800 core-seconds, with the scrub that follows a start | Not separable from that scrub | Stores: 18, 18, 4, 6, 54. Coordinator: 15, 12, 0, 8, 65 | The same slow machines. A partition waits for its slowest copy, and holds back a later one. |
| Audit: checking | 201 s | 167 s: 1,330 core-seconds on 8 cores | One coordinator | Busy 84, steal 5, idle 11 | |

| | `generator` | `player_link` | `worker_link` | `worker_queue` | `lease_wait` | `batch_timer` | `probe` | `commit_log` | Total |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Edit, typical | 1.5 | 21.3 | 14.4 | 0.3 | 0.5 | 3.7 | 8.6 | 64.0 | 114.4 |
| Edit, slowest 1% | 2.0 | 299.9 | 80.1 | 6.0 | 11.4 | 5.8 | 11.3 | 194.5 | 611.0 |

- **The log's stage takes 64 ms instead of 8.** One replica had a verdict throughout, so one follower sent the whole feed, and every commit needed that follower. The replicas sent 38,000 messages a second to their clients, and most of
  those follow the number of stores, as in the rehearsal with 288. The stores themselves were idle for 72% of the time.
- **The wipe's effect is within the noise.** The median second's p99 was 248 ms before it, 256 during the rebuild, and 251 afterwards. The worst seconds had 625, 1,658 and 1,382 ms.
- **Wrong guess: a rebuild reads from many stores.** A new world's map gives each store the same two peers for all its partitions, if the zones are equal. That makes the loss of three copies at once less likely, and cost nothing here,
  because the receiver's core was the limit. A store with more cores would be limited by those two.
- Every bulk phase is 2.4 to 3.5 times its limit, because a few machines are three times slower and no other store can do their work. Not tested: a store of several hundred GB, and compaction of a world of this size.

## 60,000 players on 172 machines

Questions 9 and 10. [Fewer frames](network-queues.md) save at most a quarter of the packets, and then miss the scenario's visibility. So `fivefold.yaml` now has **60 gateways of 3 cores with 1,000 players each**, where `tenfold.yaml` has
one for 2,000. The other machines are as [above](#60000-players-on-142-machines), 533 cores in all. **Both runs are invalid and miss the limit, by more than the run with 30 gateways did.**

The first ran at 781e3c27. A loop on 20 other machines then lost 3% of its time, where it had lost about 13% on these. The second ran on the code of 6b81e42b, on machines that this loop selected: 20 of 185 were discarded.
That did not help, because steal time changes within minutes. In the first run, the loop's result and the steal time under load had a correlation of only 0.48.

| | 30 gateways, above | First run | Second run |
|---|--:|--:|--:|
| Steal time, cores | 13 | **87** | **70** |
| Generator lag p99 (valid up to 5), ms | 3.3 | **26** | **12** |
| Round trip p50 of workers; of gateways, ms | 2.1; 7.9 | 4.4; 7.2 | 2.9; 4.7 |
| Packets/s of the median gateway | 44,000 | 29,000 | 27,600 |
| Typical edit; worst class's p99, ms | 42; 147 | 74; **infinite** | 47; **1,260** |
| p99 of the best and the median bot shard, ms | | 322; 340 | 224; 236 |
| Failed edits | 0 | **1.0%** | **0.18%** |
| Longest chunk outage: steady; in the failover, s | 0.8; 0.7 | **78; 25** | **37; 2.3** |
| Gateways' cores | 21 | 34 | 33 |
| Invariants | Hold | Hold | **Not checked** |

The second run's audit is missing because a store's machine stopped answering during the export, and no budget remained to replace it. No session expired in either failover, with 1.7 million leases. In the second, no edit failed,
and the slowest, which was sent about a second before the kill, took 2.3 s.

This table is of the second run.

| Phase | Took | Limit, and how it was counted | 50%, 90%, all machines | Computing, sending, disk, steal, idle, % | Why the last were last |
|---|---|---|---|---|---|
| Generating 309 GB | 313 s | 223 s: 20,000 core-seconds on 90 cores | Stores: 236, 280, 310 s | Stores: 67, 11, 0, 6, 16 | Slower machine: 788 core-seconds and 112 of steal time, against 501 and 14 for the first |
| Stocking | 82 s | 7 s, as above | One coordinator | Workers: 11, 14, 0, 10, 64 | Waiting, as above |
| 60,000 logins with views | 110 s | 42 s: the stores' core time | Bots: 109, 109, 110 s | Stores: 15, 27, 3, 17, 37. Gateways: 20, 22, 0, 9, 48 | No tail; twice the earlier time, for a reason that was not established |
| One edit: typical, slowest 1% | **47 ms, 2,051 ms** | 16 ms: five round trips of 2.9 ms and an fsync | p99 by bot shard: 236 ms, 286 ms, infinite | Gateways: 17, 37, 0, 11, 35. Workers: 17, 24, 0, 11, 48. Lock: 8, 23, 2, 15, 52. Log: 8, 15, 1, 11, 65. Stores: 16, 25, 3, 17, 39. Bots: 17, 31, 0, 14, 38 | One bot machine, with 1.2 of its 3 cores stolen: `player_link` is 1,914 of the 2,051 ms |

- **The limit is now steal time.** The 15 gateways with the least had a round trip of 2.9 ms, and the 15 with the most 6.3. The network delay exceeded its threshold in only 12 of 414 and 3 of 366 samples,
  so these runs do not test the new rule. The best shard's p99 was 224 ms, so the limit is missed even without the worst machine.
- **In each run, one of the 60 bot processes fell seconds behind,** on a machine that lost about 40% of its time, and recovered only after minutes. Frames waited for up to 10 s for its thread, and reconnections took up to 114 s. No other shard had
  1% of failed edits. The first attempt with 30 bot machines showed the same. The SDK may take its own lag for a silent gateway and reconnect, which adds load; that is neither confirmed nor fixed.
- **Halving the players removed only 35% of a gateway's packets,** and gateways together used half as much again. About 9,000 a second are to and from other servers.
- With five to seven times the steal time, these runs cannot say whether 60 gateways are better than 30, nor exclude that the newer build is slower. 120,000 players were not run.
