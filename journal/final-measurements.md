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
