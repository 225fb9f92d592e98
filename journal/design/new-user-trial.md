# New-user trial

Each part had tests, but the whole suite had never run, and the manual had never been followed from a fresh clone. All
times are from a 32-core machine that ran benchmarks at the same time, at load averages of 50 to 140.

## The whole suite

The first run took 9 minutes, with 8 modules and then 8 clusters at a time. Format, lint, the web checks and all 22
integration tests passed. One unit test failed: it assumed a gateway cache of 128 MiB, and the default had become a third
of the heap.

Test clusters now use the serial collector and only the C1 compiler; `ClusterOperationsIT` keeps the defaults, so that
they stay covered. `StudioIT` went from 76 s to 22 s and `BackupIT` from 55 s to 29 s. The second run had one cluster on
six cores instead of eight on 32, so the options' own gain is unknown. The suite has not run on two cores.

## Following the manual

| Step | Result |
|---|---|
| `demo` in a fresh clone, on two cores | Passed in 161 s, about 30 s of it the build |
| `package`, then `demo` from the unpacked archive, on two cores | Passed in 128 s; starting 13 nodes took 22 s |
| The example plug-in, and the rule of `docs/rules.md` in a new project | Built unchanged against the archive's repository |
| A client in a new project | Did not compile from the manual alone; see below |
| `backup create` while three players ran the plug-in's action | 11 s; all 4,714 of those edits were saved |
| Delete the cluster, `backup verify`, `backup restore`, `cluster up` | The restore took 5 s. The plug-in worked, and an old token was refused. |

The players had 443, 316 and 194 saved conversions when the backup command started. The restored world had 802, 668 and
526, and exactly the granted 30,000 items for each player.

`docs/client.md` did not name the SDK's packages or the types of an action's payload and anchor, so the trial needed the
jar and the source. It now does, and also says where the Maven repository and a token come from, and why its example is
rejected for a new player.

## `all-fields.yaml` still misses its limits

It asks for eight cores, and ran on six that two other clusters shared. All 14 invariants held, but the run was invalid
(generator lag p99 of 103 ms), 7% of the edits failed, latency limits were missed, and the rolling restart did not finish.

The longest outage, about 12 s, came from overlapping faults. A killed commit log replica took 9 s to start, and had
been recovering for about 2 s when the leader lost its disk. The log resumed 2 s after that node had started again.

The scenario is unchanged, and needs a run on idle cores. A class data archive might shorten the start of a node; it was
not tried.
