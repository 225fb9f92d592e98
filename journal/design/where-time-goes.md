# Where the time goes

## Questions for separate machines

1. Does the brief's deployment (4 gateways, 60 workers, 12,000 players) hold a worst p99 of 50 ms, or 1.6 times that of a relay with the same hops?
   One machine has no network round trip and no packet limit. This needs 40 machines.
2. Is every saved edit kept when one zone, and then all, lose power under load, and are edits normal within 20 s of the restart?
   On one machine, RocksDB's unsynced writes stay in the page cache. This uses the same 40 machines.
3. What breaks with the 280 stores and 2,048 partitions that 2 TB need? One machine ran 12 stores with that many partitions, and has no memory for 280.
   Eight stores share each of 36 machines, and hold a hundredth of the data.
4. What limits 60,000 players, and does a lock failover then stop no chunk for over 1 s? One machine carries 24,000. This needs about 110 machines.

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
