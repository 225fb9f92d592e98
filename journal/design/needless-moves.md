# Needless moves

## Problem

Healthy runs on separate machines moved work all the time. With steal time on most hosts, the moves gave seconds with a p99 of
300 to 700 ms, far more than the delays that they avoided.

| Run | Moves |
|---|---|
| 60 workers, restarted before the logins | 13 verdicts: ten within 5 s of a process's start, one during set-up, and two at 16 and 17 ms against medians of 3 and 5. A gateway with 629 players shed some during the logins, after which the gateways had 2,092 to 3,398. |
| 60 workers, steal time on most hosts | About 39 verdicts, most at 12 to 30 ms |
| 30,000 players, 12 gateways, 8 workers | 37 moves of workers' regions, nearly all while machines were installed; 21 starts of shedding |

## Changes

They were derived from those logs, and were not measured one by one.

| Commit | Cause | Rule |
|---|---|---|
| 45796c6f | A fixed threshold ignores that noise grows with the median. | The limit adds twice the median. Workers and stores have 18 ms instead of 12. |
| | A new process is slow for seconds. | No verdict for 8 s after a long silence. |
| | Logins congest a cold gateway, and shedding adds logins. | No shedding in a login wave; otherwise after 5 s of congestion instead of 3. |
| | A gateway that led the wave counted as full, so its players logged in elsewhere and moved later. | In a wave, none is full below 1,600 players. |
| 14427e87 | Steal time lasts a few seconds. | A mild outlier must last for 15 s, and a mild imbalance for 15 windows. |

| Rejected | Reason |
|---|---|
| The sum as the only limit, without the multiple of the median | It judged 80 ms against a median of 30. |
| No gateway is ever full below 1,600 players | The planner's test of a crowd on 12 gateways failed: one of the crowd's gateways had no fewer players than the mean. |
| Evacuating a slow gateway also to congested ones (`findLoginTarget` instead of `findMoveTarget`) | In three alternating runs, the p99 from 10 s on was 37 to 48 ms with it, and 34 to 46 without. Both were below 100 ms from second 7 on. |

## Results

`degraded.yaml`, cut to a cold start of 25 s and these phases of 7 to 18 s; 14427e87, a quiet machine with 32 cores, three valid runs.
Each value is the worst player group's.

| Phase | Limit, ms | Run 1 | Run 2 | Run 3 |
|---|---|---|---|---|
| Starved lock leader, p99 from 5 s on | 100 | 92 | 48 | 66 |
| Slow worker | 100 | 57 | 52 | 45 |
| Starved gateway, from 10 s on | 100 | 46 | 34 | 41 |
| Starved store | 100 | 36 | 32 | 48 |
| Worker crash, longest chunk outage | 500 | 183 | 162 | 203 |
| Cold start, p99 of all edits | 200 | **8,430** | **3,389** | **9,781** |

Runs 1 and 3 each had one verdict without a fault, in the overloaded cold start. In run 3 it emptied the gateway that was starved
later, which then had only 752 players. In the other two, the p99 reached 2.3 and 2.9 s before that gateway was empty.

The other scenarios ran on a machine that also ran builds. Every run is listed.

| Scenario | Commit | Result |
|---|---|---|
| `faults` | 3555b101 | Passed. |
| `view-loads` | 45796c6f | Invalid (generator lag 22 ms). The mass teleport had a p99 of 2.5 s, with verdicts on a gateway and three workers. |
| | 14427e87 | Passed, with no verdict and no shedding. The generator lag was 2.9 ms, so the difference is probably the machine's. |
| `slow-links` | 45796c6f | Slow links had 226 and 255 ms against 265. Fast links **missed**, with 64 and 66 ms against 50. |
| `surges` | 3555b101 | **Missed** in every phase. Players had up to 184 ms in the burst, 291 with far edits, 408 in the town's peak, and 3.7 s at five times the load, where the servers used 15.4 of 16 cores. |
| `operations` | 14427e87 | Invalid (lag 11 ms), and **missed**: 888 ms as a zone returned, and 4.7 s in the rolling restart, in which 0.008% of the edits failed. Slow disks, the clock step, the lost disk and the partition met their limits. |
| `degraded`, without the gateway crash and power losses | 45796c6f | Invalid (lag 90 ms); it missed in every phase. |

## The rolling restart

One valid run at 22b1594b had only the warm-up, the zone's power loss and the rolling restart of `operations.yaml`, with
`jvm.memory_limit_bytes=16GiB`. The generator lag was 1.6 ms, the steal time 0.6 cores, and all 14 invariants held.

| Metric | Limit | Value |
|---|--:|--:|
| p99 from 5 s after the zone's power loss, ms | 200 | **3,621** |
| Redundancy restored, s | 30 | **33.5** |
| Rolling restart: p99, ms | 500 | **Infinite** |
| Rolling restart: failed edits | 0 | **4.7%** |
| Rolling restart: expired sessions | 0 | **2** |

Times count from the first worker's stop. No cause was isolated, and no fix was tried.

| Observation | Hypothesis |
|---|---|
| The three batches of workers stopped at 0, 9 and 19 s. The 5 s samples of saved player edits fell to 14,000 a second, of 26,500, and the backlog lasted until about 60 s. The later restarts of log replicas, stores and gateways kept them above 25,000. | A batch should wait for the previous one's full shares. |
| The rate fell in the first batch, before any region moved. The servers were using 15 of 16 cores before it, while the zone's store was still repaired. | Waiting between batches is not enough. |
| Workers' regions moved in most seconds from 7 s to at least 48 s, and gateways' regions followed. | The balancer takes stalls and backlogs for lasting load, and should wait while shares rise. |
| Workers 1 to 4 were judged slow from 30 s on, with round trips of 194 to 1,734 ms against medians of 7 to 12. | Substitutes are chosen by share, so the earliest batch gets most of the later batches' load. |
| The mean garbage collection of two gateways took 0.7 and 1.0 s. | 16 GiB may be too little for this scenario, so the run is not comparable with the earlier ones. |

## Open

- The rolling restart replaces all 12 workers in 20 s, but a worker's share takes 33 s to rise, so uncompiled workers carry all
  the load. The release had 410 ms on a quiet machine. The balancer also moves regions meanwhile, which presumably adds to it.
- The judge cannot tell a slow worker from one that a hot group overloads. The cooldown stops the next verdict only if that
  node became slow after the last one.
- Regions follow any severe imbalance that lasts three windows, such as the installation of 200,000 machines.
