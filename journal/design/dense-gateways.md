# Gateways with 6,000 players

## Problem

`dense.yaml` had a worst p99 of 1.1 s against a goal of 50 ms, while machine steps, which skip the gateways, took 60 to 85 ms. In the slowest 1% of edits,
`player_link` was 0.8 to 2.4 s, also with 22 cores or 80 GiB.

**The goal is not shown to be met.** With all changes, a quarter of the load on five cores had a worst p99 of 48 ms, against 166 in one profiled run of the old code on a busier host. It missed the visibility limits,
with a p99 of 115 to 160 ms for near changes. That includes one stall, probably from the measuring script's read of the gateway's `smaps`. A repetition without that read
lost its CPUs to other work after 35 measured seconds, and had a worst p99 of 1.5 s.
The last full run that this page covers, at 90cd2f14, had a p99 of 1.85 s. It preceded the loop's priority and both changes of [the planner](#players-outside-their-regions).
`standard.yaml` had a worst p99 of 30 ms there, against 36 before and a goal of 25.

## Method

A *quarter* is one gateway with 6,000 players of the dense mix on 320 x 320 chunks, three workers, all servers on five CPUs, and the data on tmpfs. Timers around the
gateway's queues were patched in, and variants alternated in slices of 5 s. The host was shared: a socket write took 14 to 21 us in different runs, so only figures of one run
are comparable. Steal time, on all 32 CPUs, was below 0.3 cores unless stated. Three runs with 7 to 9 were discarded. **Each comparison is one run.**

## Where the time goes

| Cores of the quarter's gateway, before | Measured | Floor |
|---|--:|---|
| `send`, about 50,000 frames/s | 0.49 | The same per frame. No kernel function has over 6% of an I/O thread. |
| TLS, reading and waking up | 0.34 | 0.22, estimated |
| Loop: frames, with snapshots (0.06) and nearby players (0.06) | 0.23 | 0.12, estimated |
| Loop: workers' replies and stores' events | 0.19 | 0.10, estimated |
| Loop: requests; scans, links and the rest | 0.08; 0.16 | 0.04; 0.08, estimated |
| Collector, at 68 MB/s | 0.03 with a heap of 2,400 MiB; 0.09 with the 1,500 that 32 GiB allow | |

The loop ran for 0.66 of the time and waited for its CPU for 0.26. It was thus nearly always runnable, and the tail came from who got the CPU and the loop, not from one costly method.

## Changes

| Change | Gain by itself |
|---|---|
| View work runs in steps of 0.3 ms. Before, input got 1 ms for each round of up to 288 flushes, so a saturated loop starved it. | p99 64 to 51 ms; `player_link` of the slowest 1% 47 to 28 |
| Collectors have a nice value of 5, from 1 GiB per node | p99 151 to 82 ms, with 0.9 cores of steal time; nice 10 gave 78. Two separate runs gave 67 without it and 88 with it, the latter because of one stall; their typical second had about 45 and 30. |
| The gateway's loop has a nice value of -5, **if the process has the privilege** | p99 65 to 37 ms; lateness of delayed flushes, p99, 116 to 41. An earlier run, with collectors of normal priority, showed no gain. |
| Flush delays follow the frame rate | Not isolated. The quarter settles at 70 and 140 ms, and 47,000 frames/s; at 60 and about 90 ms it had 52,000. A quarter of the standard load has 28,000, and keeps 60. |
| `malloc` uses huge pages | TLS 0.196 to 0.153 cores, in two runs with the same time in `send`. Without `top_pad`, only the main arena got them. |
| Requests and batches of replies load their objects ahead of use | 5.2 to 4.7 us per request, and 11.9 to 11.2 per reply |
| Presence rounds read bit sets; the router checks only queues with requests | About 0.02 cores, by two profiles |

The low priority of collectors has a cost. In a cold start on saturated cores, their longest pause rose from 14 to 57 ms, though no cycle degenerated. Cycles take
two to four times as long at saturation. Smaller budgets keep the normal priority, because [collectors starved](scheduling.md#what-the-low-priorities-broke) before.

## Players outside their regions

The quarter has one gateway, and so hid the largest effect. In the full run each gateway subscribed to 264,000 of 410,000 chunks instead of about a quarter, fetched 5,500 a second,
and collected without a break. A player outside its region adds about 300 chunks, so a tenth of the players suffice for that. Three gateways with 2,000 players each on five
CPUs, which is above their capacity, showed two causes.

| Planner | Chunks per gateway during 130 s of load, of 102,000 |
|---|---|
| A congested gateway takes no moves | 40,000, rising steadily to 48,000-53,000, as explorers walk out of their regions |
| All take moves while the congestion is shared | 36,000-43,000, until the last congested gateways shed 73 and 104 players; then up to 62,000 |
| Also no shedding for 30 s after a shared congestion | 35,000-44,000 throughout |

All three runs missed every latency limit. Shedding still selects players by their id, and not by area, so it remains expensive for the gateways that take them.

## What did not help

| Attempt | Result |
|---|---|
| Not pinning the gateway's threads | p50 19 against 15 ms, and the same tail; no gain at full size either |
| A nice value of 5 for the stores' loops | No clear gain, and partitions became stale five times a second |
| A nice value of -5 for the I/O threads too | Shorter `player_link`, but no lower p99 in a run with stalls of the disk; not repeated validly |
| Rounds and batches every 3 ms | The same cores, and 2 ms more at the median |
| The JVM's default inlining | 4% of the loop, between runs; it prolongs the warm-up |
| No snapshots and nearby players in a reply's flush, while views are 100 ms overdue | The same reply times, and later views. The run hardly reached that state, in which such flushes took a third of the loop. |
| A larger cache | 440 fetches a second instead of 1,840 did not change the stores' cores |
| A generational collector | Not tried again. By estimate, nearly all old objects have a dirty card within one young cycle. |
| Less garbage | Not built. No source has 6% of it. |

**Wrong guess:** that collections cause the tail. They lengthen it, but it remained with one collection per run.

## Remaining

- Visibility. Delayed flushes are 25 to 75 ms late at the p99, in episodes, where the limits leave 30. Near changes could overtake distant ones and view loads.
- Shedding whole areas, and a larger share of the memory for gateways.
- Several loops in one gateway were not built. Eight gateways on the same cores needed 6.9 cores instead of 5.9, and had a p99 of 388 ms.

| Behaviour | Test |
|---|---|
| Input runs between steps | `FlushTest.runsOtherTasksWhileItSendsChangeToManyViewers` |
| The frame rate sets the delays | `DistantChangeTest.delaysDistantChangesAndThenNearOnesAtHighFrameRate` |
| Players go home under shared congestion, and none is shed after it | `GatewayPlannerTest.sendsScatteredPlayersHomeWhileMostGatewaysAreCongested`, `shedsNobodyForThirtySecondsAfterSharedCongestion` |
| The loop keeps its priority | `LoopPinnerTest.keepsRaisedPriorityWhenItShortensTimeSlices`, which needs the privilege |
