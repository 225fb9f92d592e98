# hang-47: the slowest group's visibility p99 has risen

**Open.** **Found by** `standard.yaml` on an idle machine with 32 cores: 0.5.0 (33653d47) and 4ba3b627 alternately, three times each.
All runs were valid, kept every invariant, and had no failed edit and no skipped step.

| | 0.5.0 | 4ba3b627 |
|---|--:|--:|
| Slowest group's visibility p99, ms (limit 100) | 72, 75, 73 | **123**, 90, 98 |
| Visibility p99 of all groups, ms | 72, 74, 73 | 76, 78, 74 |
| Worst p99 until `SAVED`, ms | 31, 35, 33 | 36, 35, 33 |
| Chunk load p99, ms | 12, 13, 36 | 19, 37, 25 |
| Server cores | 11.2, 12.1, 11.6 | 11.9, 11.7, 11.3 |
| Steal time, cores | 0.006, 0.088, 0.005 | 0.016, 0.005, 0.004 |

The group of the failed run was `explorers`; that of the other runs was not recorded. Steal time does not explain the difference.

**Cause.** Not measured. Reading the changes of `FrameSender`, `LinkPacer` and `Viewer` showed no new delay of block changes.
The fixes of view-2, client-65 and access-17 also touch this path. The next step is to count the group's samples, which may be few, and to bisect.

One run of `faults.yaml` on 4ba3b627 passed. Its chunks were unavailable for at most 446 ms after a leader's failure and 1,607 ms after a worker's pause, like those of 0.5.0.

**Test.** The limit in `standard.yaml`.
