# operator-17: A value in the cluster file made running nodes exit

**Found by** an independent, model-run tester.

**Symptom.** `player_address: play.example.com:443` on one host of a running cluster made every gateway exit. `cluster init` accepted `127.0.0.3:17800`, `0.0.0.0` and `127.0.0.256`.

**Cause.** Parsing checked only an address's characters. The gateway built a URI from it later, on its event loop, where an exception ends the process.

**Fix.** `HostConfig` checks that a URI can be built, so no `ClusterConfig` with such an address exists. Reading the code for the same kind found more:

| Value | Effect | Now |
|---|---|---|
| A recursive YAML alias, or a `cpu_list` of many thousand entries | `StackOverflowError`, which a reload did not catch | Refused, or parsed without recursion |
| Nested aliases, or a repeated range of nodes | Expands beyond a node's heap | `YamlExpansion` measures the events first; the first duplicate node is refused |
| `base_port`, or a node's own listening address | Applied to connections but not to listeners | `ReloadCheck` refuses it |
| `chunkstore.thread_count` in the millions | One more thread for each task | At most 1,024 |
| `worker.limits.edit_bytes` near 2^63 | A sum overflowed, and no edit was saved | At most 2^60 |
| Any invalid file while a worker replaces its process | The new process exited | It waits for a valid file |

**Decisions.**

- A changed section does not make a node refuse the whole version. It would then ignore added and retiring nodes until its restart, which
  `HeapSettingsIT.usesAddedWorkerAlthoughCacheExceedsNextHeap` forbids. It keeps the old value and names the field.
- Wildcard addresses, and addresses that no node uses, are refused only when they are new, because a cluster could run with them.
- Only the node whose sockets would change refuses a new address. Its peers cannot know whether it has moved.
- A replaced worker could run on a stored copy of the last valid version. That is a second source of configuration, for a case that needs two faults at once.

**Tests.** `ClusterFileMutationTest` gives every field fixed and seeded values, and runs simulated servers with the accepted extremes. No accepted value of a section made a server throw.
`ReloadCheckTest`, `ClusterConfigTest` and `InvalidClusterFileIT` cover the rest.

**operator-21.** Cluster files, scenarios and key sets now share `TextFiles.readText`. `cluster add` had also failed on a UTF-16 cluster file that nodes accepted.

**A valid version that the worker had refused.** With a `bind_address` that the machine lacks, running nodes kept their version, but a worker that then
replaced its process accepted the file and exited. A changed `base_port` would have left it on the wrong port. The process now passes its listener
to its successor, which waits until the file agrees. Passing the whole previous version would avoid the wait, but needs a copy on disk and a second source for `FileTopology`.

**Restarts.** `cluster restart` stopped a gateway whose new issuer had no key set, and could not start it. It now reads the key sets first (`RestartKeySetIT`).
A wrong `jvm.options` or `jvm.cpu_list` still leaves the first restarted node down, with the cause in the command's error. A trial JVM with those options was
not added, because it would open the running node's debugger port or log files.
