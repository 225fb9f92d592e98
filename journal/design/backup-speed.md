# The speed of backups and restores

## Problem

A backup ran at 101 MiB/s on separate machines, so 2 TB would take five hours. The goal is one, or 560 MiB/s. The command received every page twice, from two
copies, and then read its files three times: for their digests, for a second digest, and to decode them. A restore used one thread per store, and each store
hashed and decoded every file for itself.

## Options

| Option | Outcome |
|---|---|
| Stores write to the destination themselves | Rejected on paper. Every store would need the destination's credentials, and a wrong copy would be saved before the vote. |
| The second copy sends the comparisons' digests of each resource | Rejected on paper. Those merge and recompress each edited chunk, and their pages end elsewhere. |
| **The second copy sends two CRCs of the same page, and the page only if they differ** | Chosen. The vote is unchanged, and the command's link carries the world once. A page with a chunk that the copies compacted differently is read three times. |
| **Hash while writing, and while decoding; read each partition back at once** | Chosen. A restore can now write rows of a damaged file before it learns of the damage, so it deletes a partition's rows before it tries again. |
| **Zstandard level 1, and four connections to each store** | Chosen. Level 3 was a quarter of the command's CPU time, on data that is compressed already, and one event loop handles about 600 MiB/s. |
| **Restore partitions in parallel, each decoded once for all local stores** | Chosen |
| One table file for all local copies, by hard links | Rejected. One bad sector would damage every copy. |

## Measurements

Three stores and the command shared 8 CPUs, without players, beside other jobs on the same disk. The world had 65,536 incompressible chunks of 50 KB, or 3.1 GiB, in the page cache.
Each row is one run, and includes the command's start-up.

| Variant | `create`, s | Its CPU time, s | `verify`, s | `restore` of three copies, s |
|---|--:|--:|--:|--:|
| Before | 15.7 | 45.7 | 3.7 | 17.6 |
| Checksum votes, single passes, parallel restore; under a profiler | 12.3 | 37.9 | 2.6 | 11.0 |
| Also level 1 and four connections | 12.4 | 31.6 | 2.8 | 11.7 |

The changes of a row were not measured apart. The last row saved CPU time but no time, which was the wrong guess: on 8 CPUs the stores compete for the same cores.

A second series, after the group ingestion of a partition's tables, ran while the host took 6 to 13 cores as steal time. For 0.43, 3.1 and 5.8 GiB, `create` took 20.6, 17.9 and 66.1 s,
`verify` 6.2, 5.6 and 11.1 s, and `restore` 27.3 and 19.1 s; the last restore was cut off. The first series' steal time was not recorded.

The profiles are now flat. Per GiB, the command spends 1.2 s on two passes of SHA-256, 2 s on TLS and frames, 0.7 s each on Zstandard and on the page cache, and the
rest on copies and compilers. A store's scanning thread reads 900 MiB/s.

Not measured: separate machines, a world beyond the page cache, and players' latency during a backup.
