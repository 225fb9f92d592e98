# Final measurements

The development machine was shared with builds and tests, so these runs used a new virtual machine that ran nothing
else: 32 AMD EPYC cores, 125 GiB, Linux 6.18, one ext4 disk, and transparent huge pages on `madvise`. Its host had
other tenants. Every run is listed.

## The standard scenario at 208c733

The method is that of the next section.

| Metric | Baseline 1 | Baseline 2 | Baseline 3 | 208c733 1 | 208c733 2 | 208c733 3 |
|---|--:|--:|--:|--:|--:|--:|
| `worst_class_ack_p99_ms` | Infinite | Infinite | No report | 41.73 | 53.54 | 192.00 |
| `ack_p50_ms` | 565 | 76 | | 12.49 | 13.09 | 20.46 |
| `visibility_p99_ms` | 837 | 689 | | 75.07 | 74.82 | 155.14 |
| `saved_edits_per_s` | 25,327 | 31,186 | | 35,438 | 35,438 | 35,447 |
| `failed_fraction` | 0.40 | 0.17 | | 0 | 0 | 0 |
| `server_cpu_cores` | 14.41 | 14.54 | | 10.75 | 11.39 | 12.52 |
| Seconds that the virtual CPUs waited for the host | 116.21 | 79.51 | 1.66 | 1.98 | 2.31 | 661.41 |
| Invariants that hold, of 14 | 14 | 14 | | 14 | 14 | 14 |
| Missed limits | 25 | 24 | | 0 | 1 | 17 |

In the baseline's third run, two stores did not serve within 3 minutes of the audit's restart.

The second run's miss has no known cause, so a regression from 0.1.0 was suspected. Alternating runs on the development machine,
beside other tests and with steal time, did not settle it: 51, 709 and 121 ms for 0.1.0, and 1,033 and 156 ms for 208c733, whose
third run was stopped. In the run with 1,033 ms, three gateways shed players in turn, although they shared the same starved cores.
The worst seconds of its second half followed those moves.

## The comparison at 208c733

Each cell has the operations per second and the p99 in ms; \* means that no load level met the p99 limit. The virtual CPUs waited
103 and 43 s for the host in the peers' rounds 2 and 3, and 210 s in Wildhearth's round 2.

| Workload | System | Variant | Round 1 | Round 2 | Round 3 |
|---|---|---|--:|--:|--:|
| `town` | Wildhearth | `default_unpipelined` | 130,428 (52.4) | 80,800 (82.9) | 118,223 (55.8) |
| `town` | Wildhearth | `default` | 297,123 (93.8) | 199,349 (66.0) | 320,661 (82.8) |
| `town` | PostgreSQL | `plain` | 2,203 (20.3) | 2,616 (16.8) | 1,895 (23.7) |
| `town` | PostgreSQL | `early_release` | 16,637 (9.9) | 19,314 (8.7) | 11,389 (9.8) |
| `town` | PostgreSQL | `batched_early_release_1000` | 185,333\* (141.1) | 554,333 (43.2) | 414,000 (58.9) |
| `town` | PostgreSQL | `batched_early_release_100` | 104,200 (72.6) | 162,833 (27.2) | 106,333 (45.9) |
| `town` | PostgreSQL | `batched_coalesced_4000` | 3,233,333 (41.5) | 3,757,333 (29.8) | 2,745,333 (37.5) |
| `town` | PostgreSQL | `batched_1000` | 127,667\* (179.3) | 336,000 (41.8) | 238,000 (58.7) |
| `spread` | Wildhearth | `default_unpipelined` | 116,046 (64.8) | 63,873 (52.4) | 102,176 (67.2) |
| `spread` | Wildhearth | `default` | 255,896 (91.0) | 148,189 (88.8) | 206,965 (71.2) |
| `spread` | PostgreSQL | `plain` | 28,337 (31.8) | 32,283 (12.7) | 26,925 (32.1) |
| `spread` | PostgreSQL | `early_release` | 27,669 (14.7) | 31,363 (12.8) | 24,740 (16.9) |
| `spread` | PostgreSQL | `batched_early_release_400` | 180,933 (86.6) | 175,067 (39.4) | 235,867 (32.8) |
| `spread` | PostgreSQL | `batched_early_release_25` | 191,517 (64.9) | 258,158 (19.6) | 206,992 (21.7) |
| `spread` | PostgreSQL | `batched_early_release_100` | 248,100 (76.0) | 309,200 (20.8) | 357,100 (27.9) |
| `spread` | PostgreSQL | `batched_25` | 200,175 (30.5) | 226,250 (28.1) | 203,500 (31.0) |
| `spread` | PostgreSQL | `batched_100` | 284,100 (30.6) | 311,300 (24.9) | 284,567 (26.8) |
| `lease_grants` | ZooKeeper | `batched_4000` | 149,333\* (122.2) | 104,000\* (176.0) | 162,667\* (110.3) |
| `lease_grants` | ZooKeeper | `batched_1000` | 139,333 (43.3) | 97,667 (63.5) | 168,333 (38.0) |
| `lease_grants` | ZooKeeper | `batched_100` | 102,200 (63.4) | 75,400 (80.9) | 117,800 (47.4) |
| `lease_grants` | Wildhearth | `default` | 1,986,560 (22.6) | 1,255,608 (39.9) | 1,761,280 (30.8) |
| `lease_grants` | etcd | `batched_500` | 88,500 (83.0) | 42,000\* (100.4) | 83,667 (86.6) |
| `lease_grants` | etcd | `batched_1000` | 72,333 (47.2) | 42,667\* (100.9) | 72,667 (52.0) |
| `lease_grants` | etcd | `batched_100` | 57,333 (76.7) | 37,233\* (119.3) | 55,767 (68.9) |

## The standard scenario at 5b0afc6

Three rounds alternated the tag `baseline` (fa01146) and 5b0afc6, with the command of the earlier series below. Each used
its own bots. An idle bot of the later commit sends a move every 2 s instead of every second.

| Metric | Baseline 1 | Baseline 2 | Baseline 3 | 5b0afc6 1 | 5b0afc6 2 | 5b0afc6 3 |
|---|--:|--:|--:|--:|--:|--:|
| `worst_class_ack_p99_ms` | Infinite | Infinite | Infinite | 41.09 | 38.18 | 41.12 |
| `ack_p50_ms` | 1,336 | 910 | 3,734 | 12.26 | 12.40 | 12.69 |
| `visibility_p99_ms` | 974 | 922 | 643 | 73.41 | 71.74 | 74.05 |
| `chunk_load_p99_ms` | 63,504 | Infinite | 69,206 | 26.56 | 27.15 | 28.35 |
| `saved_edits_per_s` | 24,271 | 26,121 | 20,592 | 35,441 | 35,440 | 35,440 |
| `failed_fraction` | 0.39 | 0.33 | 0.53 | 0 | 0 | 0 |
| `missed_machine_step_count` | 16,706 | 16,746 | 18,055 | 0 | 0 | 0 |
| `generator_lag_p99_ms` | 2.36 | 1.93 | 2.38 | 1.27 | 1.28 | 1.22 |
| `server_memory_gib` | 33.05 | 30.68 | 31.89 | 56.07 | 55.88 | 55.92 |
| `server_cpu_cores` | 14.76 | 14.74 | 14.97 | 10.52 | 10.47 | 10.96 |
| Seconds that the virtual CPUs waited for the host | 46.03 | 2.92 | 7.91 | 1.10 | 0.89 | 1.78 |
| Invariants that hold, of 14 | 14 | 13 | 14 | 14 | 14 | 14 |
| Missed limits | 25 | 21 | 24 | 0 | 0 | 0 |

The baseline's second run failed `convergence`, and its violations were not kept. Its views had not finished loading, which
probably explains that. Three runs of 6f6a057, between the two series, had a worst p99 of 43.7, 57.7 and 42.9 ms.

## The comparison at 02cba95

The commands and notation are those of the earlier series below, with etcd 3.4.16. PostgreSQL now gets the same 16
consecutive edits per player. In the servers, later commits changed only names, heap sizes and their reservation.

| Workload | System | Variant | Median | Round 1 | Round 2 | Round 3 |
|---|---|---|--:|--:|--:|--:|
| `town` | Wildhearth | `default` | 302,347 | 302,347 (78.6) | 326,688 (93.6) | 288,960 (85.0) |
| `town` | Wildhearth | `default_unpipelined` | 131,098 | 132,239 (51.2) | 131,098 (51.2) | 120,181 (54.7) |
| `town` | PostgreSQL | `early_release` | 17,978 | 17,978 (9.6) | 19,231 (8.3) | 17,755 (9.1) |
| `town` | PostgreSQL | `plain` | 2,344 | 2,653 (16.8) | 2,344 (19.2) | 2,151 (20.8) |
| `town` | PostgreSQL | `batched_1000` | 264,000 | 153,667\* (130.9) | 290,333 (50.9) | 264,000 (48.0) |
| `town` | PostgreSQL | `batched_early_release_100` | 123,100 | 120,333 (63.4) | 133,600 (32.3) | 123,100 (37.0) |
| `town` | PostgreSQL | `batched_early_release_1000` | 467,000 | 205,333\* (145.4) | 516,667 (44.0) | 467,000 (50.0) |
| `town` | PostgreSQL | `batched_coalesced_4000` | 3,437,333 | 3,437,333 (31.4) | 3,790,667 (27.3) | 3,357,333 (29.5) |
| `spread` | Wildhearth | `default` | 185,725 | 185,725 (94.6) | 204,160 (77.1) | 170,125 (81.9) |
| `spread` | Wildhearth | `default_unpipelined` | 106,642 | 105,871 (60.5) | 106,642 (62.5) | 111,520 (59.8) |
| `spread` | PostgreSQL | `plain` | 30,167 | 29,242 (30.5) | 31,716 (12.8) | 30,167 (29.9) |
| `spread` | PostgreSQL | `early_release` | 29,087 | 28,879 (13.8) | 29,087 (13.8) | 29,132 (14.3) |
| `spread` | PostgreSQL | `batched_25` | 225,317 | 206,292 (30.9) | 225,317 (27.9) | 230,842 (27.7) |
| `spread` | PostgreSQL | `batched_100` | 315,833 | 294,500 (28.9) | 317,400 (24.4) | 315,833 (27.5) |
| `spread` | PostgreSQL | `batched_early_release_25` | 252,925 | 235,733 (21.0) | 255,592 (19.2) | 252,925 (18.6) |
| `spread` | PostgreSQL | `batched_early_release_100` | 400,333 | 266,033 (74.1) | 400,333 (26.3) | 423,667 (28.4) |
| `spread` | PostgreSQL | `batched_early_release_400` | 287,200 | 199,200 (71.9) | 287,200 (26.5) | 300,267 (27.6) |
| `lease_grants` | Wildhearth | `default` | 1,586,517 | 1,586,517 (30.0) | 1,563,648 (55.3) | 1,866,411 (24.0) |
| `lease_grants` | ZooKeeper | `batched_100` | 101,600 | 101,600 (58.2) | 106,033 (56.5) | 95,267 (61.2) |
| `lease_grants` | ZooKeeper | `batched_1000` | 139,667 | 152,333 (71.7) | 139,667 (70.7) | 134,333 (84.1) |
| `lease_grants` | ZooKeeper | `batched_4000` | 148,000\* | 148,000\* (120.1) | 160,000\* (116.5) | 132,000\* (150.4) |
| `lease_grants` | etcd | `batched_100` | 50,100 | 52,067 (86.5) | 47,833\* (101.4) | 50,100 (87.2) |
| `lease_grants` | etcd | `batched_500` | 69,667 | 73,167 (94.3) | 69,667 (98.2) | 61,000 (69.2) |
| `lease_grants` | etcd | `batched_1000` | 58,667 | 57,000 (74.0) | 58,667 (69.4) | 66,000 (60.6) |

Single runs of `spread` had reached 231,000, so a regression was suspected. On the development machine, three alternating
rounds gave 246,000, 172,000 and 210,000 at 4d7d500, and 273,000, 179,000 and 181,000 at 5b0afc6. The noise exceeds any difference.

## The earlier comparison with PostgreSQL, ZooKeeper and etcd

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

## The earlier series of the standard scenario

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

## Runs of 0.3.0 that the performance page no longer has

| | 0.3.0 at f7f4fd02 | 0.2.0, cd8143a5 |
|---|---|---|
| Runs that pass | 2 of 3 | 1 of 3 |
| Worst p99 (limit 50), ms | **55**, 44, 47 | **80**, **58**, 35 |
| `ack` p50; p99 of all edits, ms | 14, 13, 14; 43, 36, 39 | 17, 13, 12; 66, 36, 30 |
| Worst group's visibility p99 (limit 100), ms | 86, 79, 82 | **108**, 75, 73 |
| Server cores | 11.7, 11.5, 11.7 | 13.1, 11.6, 11.1 |
| Server memory, GiB | 52, 52, 51 | 48, 47, 48 |
| Steal time, cores | 0.0, 0.0, 0.0 | 0.8, 0.0, 0.0 |

An earlier series of that kind had a worst p99 of **57**, 43 and 48 ms at ddb3c886, and 46, 35 and **58** ms for 0.2.0.
At f7f4fd02, gateways use 4.4 cores, workers 3.3, chunk stores 2.0, lock replicas 1.1 and commit log replicas 1.0.

| Scenario | Commit | Result | Figures |
|---|---|---|---|
| `crowd.yaml` | bbad1bd9 | **Fails**, in an invalid run | Worst p99 **197 ms** (limit 100); visibility p99 **234 ms** (100) and p99.9 **419 ms** (200). Lock waits and chunk loads miss their limits too. The host took 0.7 cores, and the generator's lag was **6.9 ms** (5). |
| `crowd.yaml` | f3c077ef | **Fails**, in an invalid run | Worst p99 **116 ms** (limit 100); visibility p99 **113 ms** (100) and p99.9 **315 ms** (200). The host took 1.3 cores, and the generator's lag was **5.3 ms** (5). |

In `crowd.yaml`, servers and bots share all cores, and used 15.8 and 9.7 of them at bbad1bd9, and 13.6 and 9.3 at f3c077ef. The two runs had different machines, so
the cause of their difference is unknown. A build before c33b0fc passed, with a worst p99 of 27 ms.
