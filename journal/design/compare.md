# Comparing with peers

## Problem

The speed goals are ratios to PostgreSQL, ZooKeeper and etcd. The first peer figures came from throwaway code with no
batching in PostgreSQL (13,338 town and 20,846 spread edits/s) and only batches of 100 in ZooKeeper (75,547 grants/s).
A ratio to a weak peer says nothing.

## Decisions

- **One edit on both sides.** A built-in block edit saves a few bytes, against PostgreSQL's 200 per chunk. A plug-in
  rule does what the stored function does, and one oracle checks all replicas of both.
- **A JVM per trial.** Every load generator starts equally cold, its servers inherit its cores, and the peers'
  libraries stay off the nodes' class path.
- **No help from the layout.** The town crosses four areas, and the other chunks of a spread edit are anywhere. One
  worker would avoid all lease movement, so the default has four.
- **Coalescing is its own variant.** A batch of town edits can collapse into 30 row updates. That saves far fewer bytes
  than Wildhearth does, but a studio could do it, so it is reported beside the variants that save every change.
  Coalescing in the client was rejected without a run: it would measure only the load generator.
- **Closed loop.** An open-loop search needs several runs per variant, which does not fit 15 minutes.

## First measurement

One round on 16 cores of a 32-core VM whose load average was 60 to 135. The peers ran later, under the higher load,
with 2 s levels. These are not publishable ratios.

| Workload | Wildhearth, 4 workers | Peer, one operation per transaction | Peer, batched |
|---|---|---|---|
| `town` | 167,012; unpipelined 90,390 | 1,934; early release 13,204 | 269,000; coalesced 2,692,000 |
| `spread` | 26,354 | 18,304 | 128,200 |
| `lease_grants` | 1,836,373 | Not run | ZooKeeper 132,000; etcd 64,000 |

The unbatched figures are within 13% of the throwaway code's. In a quieter minute, 0.5 s levels on only 4 cores gave
PostgreSQL 406,000 batched town edits/s and ZooKeeper 222,000 grants/s, so expect stronger peers on an idle machine.
Under the profiler, `spread` reached 27,172 edits/s with four workers and 63,654 with one.

## Profiles

async-profiler on every node, and CPU time per thread. Percentages in the last column are of that thread.

| Workload | Busiest threads | Where the time goes |
|---|---|---|
| `town` | The town's worker, 75-78% busy | Rule execution 12%, adding edits to the batch 19%, receiving 20%, socket writes 15%. Gateway I/O threads spend 64% writing reply frames. |
| `spread`, 4 workers | None saturated: stores, workers and both leaders are 40-55% busy | Stores: applying 21% (cache lookup 12%), checkpoint encoding 15%. Workers: receiving 30%, socket writes 17%. The rate kept rising with the load, to 62,852 at a p99 of 416 ms, so latency sets the peak. |
| `spread`, 1 worker | The worker, 70-76% busy | Its G1 refinement thread takes another 0.4 cores, and all collectors together 2. |
| `lease_grants` | The leader's loop, 60-69% busy | The state machine takes 59%, about half of it in table lookups. The rate falls above 16,384 outstanding requests. |

## Wrong guesses

- Batched PostgreSQL was not a small step up: it is 7 times its unbatched rate in `spread` and 20 times in `town`.
- Early release does not help batches in `spread`: 82,275 against 123,925 edits/s with batches of 25.
- An 8 s warm-up was too short. The JIT compilers of 15 JVMs used 4 to 7 cores for about the first 10 s of load. The
  default is now 16 s; its gain was not measured.
- Sixteen pipelined edits per player help in `town`, but in `spread` every such level missed the latency limit, so
  `spread` also tries four.
