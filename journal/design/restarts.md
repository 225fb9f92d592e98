# Restarts by the queueing delay, and default heaps

## Problem

The goals: no failed edit in a cold start, a rolling restart or a zone's return; a p99 of 500 ms in the cold start and 150 ms in a rolling
restart; recovery from a total power loss in 20 s; and 16 GiB instead of 52. **Only the rolling restart meets its goal, and
it was measured only at a quarter of the load or less.** [The earlier attempts](warm-up.md) predate credits and the login queue.

One run each at 0aa478fa, on an idle 32-core machine with 16 server cores and under 0.02 cores of steal time:

| Scenario | Phase | Failed edits | Notes |
|---|---|--:|---|
| `degraded.yaml` | Cold start | 7% | The p99 is infinite for 20 s. Credits now refuse what used to wait. |
| | Starved gateway; a zone's power loss | 0.004%; 0.09% | The zone's edits fail 12 to 22 s after the loss, when it returns |
| | Total power loss | Not recovered after 40 s | No edit is saved for 23 s |
| `operations.yaml` | A zone's power loss | 0.57% | Also at its return |
| | Rolling restart | 1.8% | For 23 s while workers restart. Each gateway's stop has a p99 of 1 to 3 s. |

## Where a recovery's time goes

After a total power loss at full load, all nodes have started after 7 to 9 s, the first login completes after about 15 s, and logins then proceed at about 400 a
second on saturated cores. Compilers take 5 to 6 of the 16 cores for 40 s. Profiles of a quarter of the load are flat: compilers have 40 to 50% of each role's time, and a quarter of the rest is interpreted.
So the recovery is limited by CPU time, and 12,000 logins with their views alone take over 40 s on these cores. **No order of that work reaches 20 s.**

A store's start was suspected of growing with the world. Its scrub already continues from a stored cursor, in the background, and reading the partitions' headers and machines
took 0.13 of a store's 4.9 core-seconds with 50,000 machines. It was left alone; a larger world was not measured.

## What was built

None was measured by itself.

| Change | Reason |
|---|---|
| A new worker's share rises by 2 of 32 after each report whose queue is under 25 ms by Little's law, and otherwise by 1 in 2 s | The fixed ramp took 33 s, whatever the worker could carry |
| A new worker is not ready until its share is full, for at most 30 s | A rolling restart replaced all workers within one ramp, so all compiled at once |
| A stopping gateway redirects 200 players a second, instead of disconnecting 600 | A redirected player keeps playing during the handshake and the view's load |
| `cluster restart` waits until a gateway has three quarters of its players back | See below. Readiness cannot wait for that, because load balancers send players only to a ready gateway. |
| `LoadWindow` limits the chunk loads of machines with long periods | 200,000 timers load 3,300 chunks a second for a minute after a restart, in the same queues as logins. In `MachineLoadTest`, 300 loads started during a stall of the stores, and now under 30. |

One rolling restart of 14 nodes with 2,000 players on six cores, with 0.55 cores of steal time on the 32-core machine, and without the wait for gateways:

| Restarted in turn | p99 | Failed edits |
|---|--:|--:|
| Three workers | 79 ms | 0 |
| Lock replicas, log replicas and stores | 71 ms | 0 |
| Three gateways, 7 to 9 s apart | 4.6 s | 0.03% |

The first two gateways' stops had at most 370 ms in any second. The third moved its players to two processes that were 12 and 4 s old.
With 3,000 players, gateways 15 s apart had a p99 of 2.7 s and failed 0.003%; 35 s apart, 125 ms and none (0.26 and 0.42 cores of steal time). The command's own wait was not run under load.
Refusing moves while the target has a standing queue was dropped before any run: the pauses of a new process leave its minimum delay at zero.

With these changes, a cold start at full load in 24 GiB failed 3.5% of the edits of its 40 s, and a total power loss failed edits for 48 s. Cold starts at a quarter of the load on six cores failed 5.8% and 8.1% of 45 s, against 5.2% of 20 s
before. **So they show no gain in either case.**

## Compilers

One cluster lost power repeatedly, and restarted with other options each time. Each row is one restart. A trial that has not recovered burdens the next,
and the order was fixed, so only large differences count.

| Options | Full load, 75 s: failed | A sixth of the load on six cores, 58 s: failed; recovery |
|---|--:|---|
| Defaults | 36% | 80%; 52 s |
| Only C1 | 54%: its steady load exceeds the cores | **16%; 27 s** |
| Less inlining and fewer loop optimizations in all roles | 31%, with about 3% more steady CPU time | 61%; none |
| An AOT cache for each role, trained on this load | | 46%; none |
| C2 at nice 19, C1 at 0, `Tier3DelayOn=1` | | 71%; none |
| The cache, less inlining, and those priorities | | 28%; 55 s |

The last column had 1.8 cores of steal time and generator lag, and its defaults came last. The AOT cache helps again, but still needs a training run: ending five recordings with `jcmd`
took 6 s, and one of them left an unusable file. A starved C2 is worse than it seems, because methods wait for it in their profiling code, which is several times slower.

### C1 first, and C2 on idle time

Since C1 alone recovers fastest where its code suffices, the best of both would be to stay at tier 2 until cores are idle. The commit "Pace the optimization of a new JVM by idle CPU time"
does that, and the next one removes it. It sets `Tier3DelayOn` and `Tier3DelayOff` to -1 in the JVM's memory, and allows promotions for a part of every 500 ms.

**Wrong guess: that these flags hold a method at tier 2.** Three duty cycles at full load failed 35 to 40% of the edits, like the defaults. A method counts as old after 2,000 calls, before its first
notification at tier 2, and the policy ignores the queue for old methods. That also explains why `Tier3DelayOn` had no effect in any earlier trial. `TieredOldPercentage` removes the exception:

| A sixth of the load, with 0.5 cores of steal time and generator lag | Failed | Recovery | C2's cores, seconds 20 to 40 |
|---|--:|--:|--:|
| Defaults | 58% | 47 s | 1.8 |
| Pacing, with `TieredOldPercentage=100000000` | 51% | 45 s | 1.5 |
| Only flags: that one, `Tier3DelayOn=1` and `Tier3DelayOff=0` | 45% | 47 s | 1.9 |
| Pacing and less inlining | 31% | 43 s | 1.0 |

That is too little for code that writes to the JVM's memory. Why C2 stayed busy was not found; on saturated cores the pacing thread may close its window late.
No compiler option was changed. The next candidates are less inlining on crowded machines, if `dense.yaml` can afford it, and an AOT cache that is trained at installation.

## Heaps

A heap becomes wholly resident in the first burst of logins, whatever is live in it. In `degraded.yaml`, the median use after a collection was 570 MiB of a gateway's 4,096, 760 of a store's 4,096,
190 of a log replica's 2,048, 83 of a worker's 1,024 and 47 of a lock replica's 1,024. The cores limit a machine's load, so the default budget now follows them.

**Wrong guess: that the unused space is free to take.** With a budget of 24 GiB, 23 became resident, and the collectors used about 2 cores after each recovery at full load, instead of 0.6. Stores
had 60% of the collectors' time, and six degenerated cycles. That was before stores kept small resources encoded. With that change, one run at a quarter of the load gave each node of a role another heap,
scaled to its load. These are its collectors' cores, multiplied up to the standard deployment:

| Heaps as in a budget of | Stores | Gateways | Workers | Sum |
|---|--:|--:|--:|--:|
| No limit, 52 GiB resident | 0.13 | 0.05 | 0.08 | 0.26 |
| 32 GiB (chosen for 16 cores) | 0.22 | 0.14 | 0.18 | 0.54 |
| 24 GiB | 0.34 | 0.28 | 0.16 | 0.78 |

The workers' regions differed, so their column shows little. The chosen default was not run at full size, and neither was 16 GiB. Log replicas got a larger weight, because a quarter of their heap
retains the records that a restarted store replays.

Nodes that started together also collected together, every 20 s, and [those cycles held most of the slowest edits](pacing.md). Each node of a machine now has its own interval, from 20 to 40 s. The gain was not measured.
