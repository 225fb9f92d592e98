# Placement

[Regions](regions.md) replaced the hash slots and the balancing by shares. Commit 49cfb61 has their code.

## Problem

An edit whose chunks have different owners costs a lease handover. A 4x4-chunk home straddles 8x8-chunk areas with
probability 1 - (5/8)^2 = 61%, and the town lies on four areas. With hashing alone, the model below has about 3,000
cross-worker edits/s from homes at standard load.

## Decisions

The alternatives in this section were rejected by reasoning and were not built.

- **Hash slots.** Rendezvous hashing per lookup costs one hash per worker on every edit. Areas hash to 16,384 slots, and a
  slot's owner is computed on first use after a membership change.
- **An override names a slot, and only optionally a worker.** With area-to-worker overrides, a worker's death would scatter
  each of its groups until the planner rewrote them. A group shares a slot, so it fails over as a whole in the log entry
  that ends the session.
- **One number per worker balances and throttles.** A worker's share (0 to 32) is the fraction of its slots that it takes.
  Lowering it clears the town's worker without an override for each of thousands of areas. Raising it one step per plan
  spreads failback over 8 s.
- **Hot groups stay where they are.** A failback would interrupt the crowd a second time for no gain.
- **The load cap never cuts a link of 200 edits/s.** At 20 ms per handover, such a cut would be slower than the overload.
- **Statistics are not replicated.** A new leader rebuilds groups from the overrides, and splits none for one split delay.

## Measurements

`PlannerFixture` drives the planner with Poisson traffic: Zipf 0.6 homes at 10.5 edits/s on average, of which an assumed
fifth link the areas of a straddling home. These are model results from one seed, not cluster measurements.

| Homes, side in chunks, workers | Cross-worker edits/s at 0, 2, 10, 40 s | Overrides | Busiest worker / mean, 0 and 40 s | Areas moved from 40 to 70 s |
|---|---|---|---|---|
| 2,500, 512, 12 | 2,877; 525; 12; 0 | 2,474 | 1.17; 1.34 | 0 of 2,840 |
| 2,500, 6,325, 60 | 3,175; 630; 17; 0 | 3,746 | 1.98; 2.00 | 0 of 4,687 |
| 25,000, 6,325, 240 | 32,067; 22,015; 8,623; 0 | 36,405 | 2.42; 1.37 | 13 of 45,486 |

The second row stays uneven because no worker reaches 1,000 edits/s, below which the planner moves nothing. The third
converges slowly because of the limit of 512 merges per plan; the busiest links go first.

## What failed

- The first moving average decayed by one report period per report. Reports of one area from several workers were then
  averaged instead of summed, and a town edited through eight workers never became hot. It now decays by elapsed time.
- The 64-area limit at first yielded only to links of 200 edits/s. Among dense homes every group is full, and two of five
  arriving crowds were still split after 2 s. A link of 10 edits/s now displaces the least busy areas.
  [untuned-workloads.md](untuned-workloads.md) replaced that limit.
