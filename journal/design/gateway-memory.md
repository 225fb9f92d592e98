# The gateway's heap and its collections

## Problem

A gateway of the release allocated 70 MB/s over 1.7 GB of live data. Its concurrent cycles took 0.5 s, and its p99 was 1.2 to 1.4 times
its p99 outside them. The goal was 1.05 over ten cycles. **It holds in about half of the measurements below, so it is not reliably met.**

That ratio came from a scratch build. It is now `collections` in every [report](../../docs/benchmarks.md#latency-breakdown), and
`ReportTest.comparesEachGatewaysLatencyWithThatOutsideItsCollections` checks it. It cannot tell a cause from a coincidence: one stall of a
machine within a collection's second raises it.

## Fewer objects, and less garbage

A heap histogram showed that each cached chunk was 8 to 12 objects: a whole `Chunk` with empty tables, a hash map of its changes, a second
list of them, an encoded prefix and a page table. They were over half of all objects, and the cache filled a third of the heap.

| Change | Gain by itself |
|---|---|
| A cached chunk is one object, or three if it was edited. Terrain is a chain of pages, and a snapshot is encoded in place. | `SnapshotBenchmark`: caching and writing a chunk allocates 184 bytes. A chunk with 3,000 changes allocates nothing, and takes 21 and 28 us; [before](gateway-limits.md), 60 to 83. The machine was busy. |
| The cache defaults to a quarter of the heap, and at most 512 MiB | With a 1 GiB heap and 3,000 players, four gateways were resident in 1.20 to 1.27 GiB each, instead of 4.3 |
| Messages between nodes are decoded from a reused array | One copy of each snapshot instead of two |
| Large frames are split in place | Those copies were 28% of the garbage of a gateway with few fetches |
| Cursors, confirmations, area lists and long messages use no temporary objects | About 7% of an allocation profile; not measured afterwards |

After the first four changes, a gateway allocated 48 MB/s on a world of 512 x 512 chunks, by a 30 s allocation profile. A quarter of that is the
terrain of fetched chunks. No other source has a sixth.

Terrain could go from the receive buffer straight into the cache, if a decoded message could refer to that buffer. Every user of
`ResourceImage` would then have to copy it or finish with it in the same step, so this was not built. It matters in a mass login, where 3,000 views
are 3 GB of garbage. That is the likely reason why a 4 GiB heap becomes wholly resident, although the steady load needs under 2 GiB by estimate.

## Collector settings

These are runs of `standard.yaml` on separate machines. The gateways of one run had different settings, and so also different machines.

| Run | Setting | Cycles | Mean cycle, ms | p99, ms | Ratio |
|---|---|--:|--:|--:|--:|
| 1 GiB heaps, no regions | Four threads, as in the release | 19 | 273 | 63 | 1.15 |
| | Generational | 27 | 254 | 94 | 1.50 |
| | One thread, no class unloading | 24 | 658 | 59 | **1.01** |
| | One thread, on a machine that was judged slow | 23 | 725 | 146 | 1.76 |
| Three gateways, of which one was emptied by mistake | Four threads | 10 | 310 | 123 | 1.19 |
| | One thread | 10 | 806 | 1,180 | 1.04 |
| | One thread, no class unloading | 9 | 915 | 566 | 1.74 |
| Default heaps; starved bots, so invalid | One thread, no class unloading | 10, 10, 11 | 534-575 | 465-622 | 1.14, 1.11, 1.08 |
| | Four threads | 10 | 342 | 584 | 1.06 |
| Default heaps, 60 workers | One thread, no class unloading | 2 or 3 each | 561-1,000 | 76-88 | 0.99, 1.02, 1.02, 1.02 |
| The same, with two episodes of overload | The same | 6 each | 745-1,047 | 85, 81, 99, 166 | 1.03, 1.01, 1.55, 1.45 |

One thread without class unloading is the gateways' default: it won the only run with many cycles and no overload, as it had in an
earlier experiment. The two parts were not separated. Nodes with fewer than two cores each keep two to four threads, because a single one
of low priority [starved](scheduling.md#what-the-low-priorities-broke) there.

A cycle costs about 0.5 core-seconds, of which two thirds are marking. At one cycle in 20 s that is 0.03 cores, and with a 1 GiB heap 0.09. The
objects that remain are spread evenly over subscriptions, connections and players.

## Other roles

These ratios are over all edits, so they include coincidences with the gateways' stalls. Their settings are unchanged.

| Role | Mean cycle, ms | Ratio in the first run above, and in the last two |
|---|---|---|
| Lock service | 133-382 | 0.97, 1.02, 1.19 |
| Commit log | 123-209 | 1.05, 1.02, 1.28 |
| Chunk stores | 385-488 | 0.93, 1.00, 1.22 |
| Workers | 112-251 | 1.04, 0.98, 0.87 |
