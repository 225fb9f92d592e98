# Final measurements

The development machine was shared with builds and tests, so these runs used a new virtual machine that ran nothing
else: 32 AMD EPYC cores, 125 GiB, Linux 6.18, one ext4 disk, and transparent huge pages on `madvise`. Its host had
other tenants. Every run is listed.

## Comparison with PostgreSQL, ZooKeeper and etcd

Three rounds on 16 cores alternated these two commands, in this order:

```sh
./wildhearth compare --rounds 1 --systems postgresql,zookeeper,etcd --output DIR   # at 20b905d
./wildhearth compare --rounds 1 --systems wildhearth --output DIR                  # at 385a374
```

The second commit only adds `jvm.reserve_heaps` to Wildhearth's deployment. The peers were PostgreSQL 18.6,
ZooKeeper 3.10.0 and etcd 3.4.23. No trial failed or gave a wrong answer. Each cell has operations per second and, in
parentheses, the p99 in ms. An asterisk means that no load level had a p99 of at most 100 ms.

| Workload | System | Variant | Median | Round 1 | Round 2 | Round 3 |
|---|---|---|--:|--:|--:|--:|
| `town` | Wildhearth | `default` | 205,253 | 228,021 (81.5) | 205,253 (79.3) | 196,496 (94.1) |
| `town` | Wildhearth | `default_unpipelined` | 90,613 | 91,845 (47.9) | 90,613 (41.2) | 90,413 (43.6) |
| `town` | PostgreSQL | `plain` | 2,288 | 2,288 (19.4) | 2,229 (4.9) | 2,299 (18.8) |
| `town` | PostgreSQL | `early_release` | 16,536 | 16,536 (9.1) | 15,226 (9.5) | 17,458 (8.9) |
| `town` | PostgreSQL | `batched_1000` | 284,667 | 135,000\* (160.8) | 290,333 (46.8) | 284,667 (48.8) |
| `town` | PostgreSQL | `batched_early_release_100` | 122,000 | 102,933 (68.0) | 125,633 (35.7) | 122,000 (38.0) |
| `town` | PostgreSQL | `batched_early_release_1000` | 449,667 | 192,333\* (157.4) | 449,667 (52.1) | 500,000 (46.3) |
| `town` | PostgreSQL | `batched_coalesced_4000` | 3,392,000 | 3,392,000 (28.3) | 3,256,000 (29.3) | 3,409,333 (31.8) |
| `spread` | Wildhearth | `default` | 114,138 | 121,785 (72.8) | 114,138 (55.6) | 103,484 (85.3) |
| `spread` | Wildhearth | `default_unpipelined` | 76,739 | 82,499 (51.1) | 76,739 (60.7) | 59,120 (78.5) |
| `spread` | PostgreSQL | `plain` | 27,637 | 27,102 (33.0) | 27,637 (32.7) | 28,285 (31.8) |
| `spread` | PostgreSQL | `early_release` | 27,296 | 27,296 (14.4) | 25,734 (16.6) | 28,008 (14.6) |
| `spread` | PostgreSQL | `batched_25` | 183,792 | 183,792 (32.7) | 178,683 (34.8) | 198,833 (29.5) |
| `spread` | PostgreSQL | `batched_100` | 241,733 | 241,733 (28.1) | 241,233 (29.3) | 257,367 (25.3) |
| `spread` | PostgreSQL | `batched_early_release_25` | 227,575 | 220,500 (21.7) | 232,342 (19.8) | 227,575 (19.2) |
| `spread` | PostgreSQL | `batched_early_release_100` | 338,833 | 219,500 (78.3) | 338,833 (28.8) | 351,933 (31.2) |
| `spread` | PostgreSQL | `batched_early_release_400` | 174,800 | 141,867 (82.2) | 196,933 (39.1) | 174,800 (47.6) |
| `lease_grants` | Wildhearth | `default` | 1,675,264 | 1,731,243 (25.4) | 1,596,452 (28.7) | 1,675,264 (31.6) |
| `lease_grants` | ZooKeeper | `batched_100` | 101,500 | 93,733 (65.2) | 119,300 (45.9) | 101,500 (57.9) |
| `lease_grants` | ZooKeeper | `batched_1000` | 147,667 | 139,667 (39.1) | 161,000 (56.1) | 147,667 (68.5) |
| `lease_grants` | ZooKeeper | `batched_4000` | 153,333\* | 142,667\* (121.9) | 160,000\* (117.8) | 153,333\* (125.4) |
| `lease_grants` | etcd | `batched_100` | 57,133 | 63,433 (61.3) | 53,100 (76.7) | 57,133 (66.4) |
| `lease_grants` | etcd | `batched_500` | 76,667 | 98,667 (67.6) | 76,333 (54.0) | 76,667 (86.2) |
| `lease_grants` | etcd | `batched_1000` | 71,667 | 72,000 (39.3) | 71,667 (41.5) | 68,333 (44.0) |

| Wildhearth's `default` median, divided by that of | `town` | `spread` | `lease_grants` |
|---|--:|--:|--:|
| The best unbatched PostgreSQL | 12.4 | 4.1 | |
| The best batched PostgreSQL that saves every change | 0.46 | 0.34 | |
| PostgreSQL that discards overwritten changes | 0.06 | | |
| The best ZooKeeper within the p99 limit | | | 11.3 |
| The best etcd | | | 21.9 |

- Batched PostgreSQL is faster than Wildhearth on both edit workloads.
- Wildhearth's edit peaks have 16 outstanding edits per player. With one, as unbatched PostgreSQL has, the first row's
  ratios are 5.5 and 2.8.
- Several batched PostgreSQL variants were much slower in round 1, and Wildhearth's edit rates fell in each round.
  Neither cause was investigated.

## The standard scenario, before and after the speed work

Three rounds alternated the tag `baseline` (fa01146) and ada227b, in this order. The scenario file is the same in both,
with 12,000 players and 16 cores for the servers. Each commit used its own bots, and generated its world in round 1.

```sh
./wildhearth bench scenarios/standard.yaml --size one_machine --output DIR --world-cache DIR_PER_COMMIT
```

| Metric | Baseline 1 | Baseline 2 | Baseline 3 | ada227b 1 | ada227b 2 | ada227b 3 |
|---|--:|--:|--:|--:|--:|--:|
| `worst_class_ack_p99_ms` (limit 50) | Infinite | Infinite | Infinite | 86.08 | 64.99 | 63.62 |
| `visibility_p99_ms` (limit 100) | 26,477 | 492.54 | 366.59 | 84.16 | 77.70 | 75.26 |
| `chunk_load_p99_ms` (limit 200) | 64,881 | 54,034 | 52,560 | 84.99 | 76.67 | 73.47 |
| `saved_edits_per_s` | 17,772 | 30,638 | 30,276 | 35,439 | 35,440 | 35,444 |
| `failed_fraction` (limit 0) | 0.59 | 0.20 | 0.22 | 0 | 0 | 0 |
| `missed_machine_step_count` | 40,392 | 7,914 | 13,165 | 0 | 0 | 0 |
| `generator_lag_p99_ms` | 2.50 | 2.25 | 2.40 | 0.77 | 0.74 | 0.69 |
| `server_memory_gib` | 35.50 | 29.37 | 31.89 | 56.39 | 56.35 | 56.31 |
| `server_cpu_cores` | 14.97 | 14.76 | 14.77 | 13.28 | 13.40 | 13.33 |
| Cores of the gateways | 5.58 | 6.72 | 6.49 | 6.36 | 6.43 | 6.37 |
| Cores of the workers | 4.18 | 2.99 | 3.24 | 2.84 | 2.87 | 2.88 |
| Cores of the chunk stores | 3.60 | 3.25 | 3.33 | 1.92 | 1.88 | 1.85 |
| Cores of the commit log | 0.84 | 0.94 | 0.91 | 1.10 | 1.13 | 1.12 |
| Cores of the lock service | 0.77 | 0.86 | 0.80 | 1.07 | 1.09 | 1.10 |
| Cores of the bots | 5.35 | 6.57 | 6.29 | 7.67 | 7.83 | 7.65 |
| Seconds that the virtual CPUs waited for the host | 17.5 | 9.1 | 3.1 | 7.8 | 1.7 | 2.0 |
| Invariants that hold, of 14 | 14 | 14 | 14 | 14 | 14 | 14 |
| Missed limits | 23 | 23 | 23 | 11 | 11 | 2 |
| Result | FAILED | FAILED | FAILED | FAILED | FAILED | FAILED |

The baseline is overloaded. Every run missed `ack_p99_ms` in 13 or 14 classes, `outcome_max_ms`, `lock_wait_p999_ms`
(787, 892 and 1,460 ms), `visibility_p99_ms`, `visibility_p999_ms`, `chunk_load_p99_ms` and `failed_fraction`. Round 1
also missed `ticks_per_s`, with 18.89.

ada227b sustains the load without a failed edit, in 1.8 times the memory, with reserved heaps. It missed only
`ack_p99_ms`, but did so in every run. The worst class was always the builders' trades, whose p50 was 21-24 ms.

| `ack_p99_ms` of ada227b | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Builders' trades | 86.08 | 64.99 | 63.62 |
| Builders' explosions | 75.26 | 54.40 | 51.33 |
| The other nine player classes | 68.86-74.50 | 50.18-53.76 | At most 50 |

Round 1 was the worst for both commits. It followed the generation of the world and had the most waiting for the host;
these runs do not separate the two effects.
