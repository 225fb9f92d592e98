# The leaders under the load of 120,000 players

## Problem

`tenfold.yaml` needs 340,000 edits/s, 3.1 million leases, 30 workers, 60 gateways and 60 stores. The log should have a reserve of 1.5 times, and
a lock failover should stop no chunk for over 1 s. The earlier benchmarks had 8 workers and 9 stores, fenced nothing during the measurement, and sent
no probe or load report. They now make these requests, evenly spaced in time, which is the most expensive order.

All runs shared eight virtual cores between three replicas and the synthetic clients. Other work kept the rest of the machine and its disk busy, and
changed the CPU time of identical code by up to 40% within two minutes. Only variants that alternated within one run are comparable.

## The commit log

| Run | Accepted of 510,000 edits/s | Leader's loop at 340,000, cores |
|---|---|--:|
| Before both changes, a quiet minute | All; p50 11 ms, p99 128 ms | 0.67 |
| With the first change, a minute earlier, while the clients also needed 40% more CPU time | 466,000 and 472,000 | 0.85 |

At about 510,000 edits/s the leader's loop spent 53% on applying, a third of it on cache misses in the fence table, and 23% on sending.

### A snapshot copied the fence table at once

`LongTable` copies a bucket on its first write after a snapshot. Random guards reach nearly all 8,192 buckets within 50 ms, so the loop copied about 230 MB in one
go, and a snapshot comes every 4 to 7 s with a heap of 4 GiB.

| Option | Result |
|---|---|
| Rarer snapshots | Not built. The interval is already limited by the heap. |
| More and smaller buckets | Not built. The bucket count decides the order of evictions, and so is part of the stored format. |
| Lists of changed values for shared buckets | Not built. Every read would search them. |
| **Copy the buckets during the last quarter of the interval, and write to both copies** | Chosen. It needs a third copy of the table for that time. |

| Alternating snapshots | Copying right after the snapshot | Copying spread over the time before it |
|---|---|---|
| Real replicas, unprepared | 22 to 47 ms | None |
| Real replicas, prepared | None, once the table had stopped growing | 22 to 42 ms |
| `SnapshotStallBenchmark`: 50 ms of guards, which otherwise take 4 to 5 ms | 20 to 25 ms unprepared; 5 ms prepared | At most 12.5 ms |

The effect on the p99 was not isolated: it was 49 to 129 ms at 340,000 edits/s in all warm runs. The lock service does not prepare, because its
54,000 writes a second spread the copies by themselves.

### The size of a slice limited the capacity

Under a backlog, each iteration of the leader's loop applies one slice, and then reads from and writes to every worker. With 30 workers, that took about as long as
a slice of 256 KiB. Three variants alternated every 5 s, with 1,200,000 edits/s offered.

| Variant | Accepted, thousands/s |
|---|---|
| Slices of 256 KiB | 825 in the first 5 s of the overload; then 513, 474, 521 |
| **Slices of 1 MiB** | 796, 799, 720, 637 |
| The same, and fence requests every 4 ms instead of every 1 ms | 648, 767, 678, 709 |

[Change F](log-throughput.md) had chosen 256 KiB, because a follower fell behind while every acknowledgement applied another MiB. Acknowledgements apply nothing
while a slice is scheduled, so that cannot recur in the same way. The stores received every byte. The reserve is thus 1.9 to 2.3 times in throughput, but not in
latency: at 510,000 edits/s with the larger slices, the p50 was 46 to 76 ms, partly from the backlog of the preceding variant.

## The lock service

[The manual](../../docs/lock-service.md#failover-benchmark) has the failovers, none of which delayed a grant for 500 ms.

**Planning** took 0.17 to 0.21 cores, which are now on another thread. One task runs at a time, and takes the reports that have arrived since the last. The planner
runs ahead of the replicated table, so a plan whose term has ended is discarded; otherwise the same replica could propose it in a later term, whose planner lacks it.
A query for the busiest areas waits for the next plan. The loop was not measured with the planner on it.

The leader's loop still uses 0.8 cores: 48% in sending, and 12% in applying.

| Interval of lease requests | Leader's loop, cores, in alternating periods of 5 s |
|---|---|
| 1 ms | 0.82 |
| 3 ms | 0.74 |
| 6 ms | 0.75, 0.68 |

The interval stays. A longer one would add several milliseconds to each handover, and the loop is not saturated. It may pay on a network that limits packets.

## What grows with pairs of nodes

The simulator ran the production servers with 3,324 players and 13,000 edits/s, at two sizes. These are all messages per second between nodes that more than doubled.

| Messages | 30 gateways and stores, 15 workers | 60, and 30 workers | Bound for one node |
|---|--:|--:|---|
| View updates from stores to gateways | 49,500 | 148,000 | 5,000/s up to 125 stores, and then 40/s per store |
| Interest in areas, between gateways | 6,600 | 15,800 | 8/s per gateway |

Without the transport, those updates cost each gateway 5 millicores and each store 4. Sockets were not included, and no real gateway, store or worker was run with so many peers.

Transient messages went from every worker to every gateway every 10 ms. The interval is now at least 1 ms per listed worker, so a gateway receives at most 1,000 batches a second.

Credits, the login queue and congestion are local to a gateway. The world time travels with renewals, a gateway pings three workers for the deadline clock, and the cluster version
needs no periodic message. The console and `cluster status` ask each node once per poll. The log's leader sends each store 40 positions a second, on two connections, and each replica
sends it 6 heartbeats. That is linear, but matters with hundreds of stores.

## The comparison with PostgreSQL

Credits give an idle player six edits, so levels with six were added. On eight shared cores, `town` saved 105,000 to 128,000 edits/s with all cores busy. The worker's loop took about 5.5 µs per edit, and
its profile is flat: the rule 18%, encoding the batch 17%, decoding the action 6%, sending 7%. Nothing was changed. Twice batched PostgreSQL needs 1.2 µs, or several threads for one town.

## Mistakes

- The first runs saturated at 220,000 edits/s. The cluster file listed 99 nodes for eight cores, so the launcher had switched the optimizing compiler off.
- In the second, edits stalled for 3 s while three heaps of 6 GiB were touched for the first time.
- The profile of that run showed 100 ms of copying in 7 s, which was taken for one stall. Direct timing showed about 30 ms for each snapshot.
