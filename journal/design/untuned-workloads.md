# Workloads that nobody tuned for

The files are `far-edits`, `large-edits`, `factories` and `moving-crowd` in `scenarios/workloads/`, at a quarter of the
standard size. Every figure is from one run.

## Real processes

All but `moving-crowd` ran before the changes below. Each had bots and servers on the same cores of a busy machine. All invariants held.

| Workload | Cores | Result |
|---|---|---|
| `far-edits` | 6 | `ack` p99 193-298 ms in every class, also in the phase without far edits |
| `factories` | 6 | Long lines p99 120 ms against 60 for hoppers; `lock_wait` p99 34 ms at machine containers |
| `large-edits`, with cheaper bots and gateways | 8 | Town of 3 MB chunks: p99 37 ms. Far transfers to 512 KB chunks: 53. Explosions of 25-200 chunks: median 25, p99 316; only the phase's first second was slow. |
| `moving-crowd` | 8 | `ack` p99 59-187 ms, with generator lag of 27 ms. `lock_wait` p99: synchronized crowd 9, burst 65, walking crowd 25, its explosions 60. One of 500 withdrawals got the item. |

The first two measured the shortage of cores, and hid the workers. Three workers also cut few links.

## Simulated processes

A temporary driver therefore ran the same patterns on `SimulatedCluster`: 12 workers, 256 x 256 chunks, 2,000 builders
in 600 homes and a crowd of 800. CPU time is free there, so these figures show only round trips and lease waits. A local
edit has a p99 of 16-19 ms and a far trade 26-28; the higher values come from unrelated changes to pacing.

| p99 in ms | Before | After | Change |
|---|---|---|---|
| Town crossed by machine chains | 113 | 17 | A and B |
| Lines of 16-64 chunks, 128 x 128 factory | 156 | 51, then 8 | A and B, then C |
| Its lease grants per second | 5,287 | 2,750, then 301 | A and B, then C |
| The same lines, 240 x 240 factory with 3.3 times the machines | 66 | 70, then 25 | A and B, then C |
| Trades with a few merchants (Zipf 1.1, 300/s) | 242 | 35 | D |
| Reciprocal trades (Zipf 0.8) | 73 | 44 | A and D |
| Trades in a walking crowd | 28 | 20 | E |
| Explosions of 196 chunks | 24 | Not repeated | |
| 500 withdrawals from one far container within 50 ms | 30 | 30 | |
| Trades between four towns | 43 | 46 | Not repeated after C |

- **A. Groups hold 1,024 areas, not 64.** Chains join all areas of a factory, so the limit cut hundreds of them, and each
  step of a cut chain pinned its chunks through several handovers. An index of links replaced the quadratic search
  that had required the limit. An edit's load now grows with its resources.
- **B. Links are weighted by the edits that a handover delays**, so a cut avoids hot areas. Between full groups, only a
  cluster of heavily linked areas moves.
- **C. All links between two groups count together.** We expected A to be enough. But each link of 2 edits/s was compared
  with its whole group, so groups above 400 edits/s never merged.
- **D. Edits on a contended player record go to that player's worker.** The record had circulated among all workers,
  and its owner's edits waited for each round.
- **E. Player records link a hot area to its neighbors.** Block edits and trades alone had never merged a crowd.

The price of A and C is concentration. In the planner model, 4,000 homes on 200 x 200 chunks went from a busiest worker
of 6,200 edits/s and 421 cross-worker edits/s to 20,500 and 152 with C. `max_group_edits_per_second` bounds that, and a
takeover of such a group has not been timed. At standard density the busiest worker has 3,325 edits/s, with or without C.
A group of 500 edits/s now keeps its worker, since lowering that worker's share would only pass it on.

## Chance repeats

A link counted from its second edit. With 200 far edits/s over 10,000 random pairs, the planner model moved 962 of
1,121 areas in a minute, to save 10 of 180 cross-worker edits/s. Distant links now need five edits and a sustained rate,
and 24 areas moved.

## Load peaks at full size

`surges.yaml` has 12,000 players and 4,900 machine chains on 16 server cores. Each column is one run, and no player edit failed.

| Players' worst p99, ms | First run | With the [hedge budget](cold-world.md) and inseparable links |
|---|---|---|
| 2,000 withdrawals from one container in 50 ms | 157 | 187 |
| A quarter of the builders' edits are far transfers | 304 | 131 |
| 15% are trades, with a Zipf skew | 216 | At most 100 |
| The town at ten times its rate | 434 | At most 100 |
| Everyone at five times, 120,000 edits/s | 1,320 | 638 |

At 32,000 edits/s the town exceeded the load cap by itself, so the planner cut every chain that crossed it. 120 handovers a
second then delayed 3,500 edits a second. A link is now inseparable if a cut would delay more edits than it moves away.
The busiest merchant gets more than 100 offers a second, so the gateway's rate limit delays its acceptances for seconds.
