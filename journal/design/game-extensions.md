# Interceptors, block events, content, terrain and movement

The release could not carry land claims, reacting blocks or other terrain without a patched jar. The alternatives below were
rejected by reasoning; only the chosen designs were built and timed.

| Decision | Alternative | Why |
|---|---|---|
| Interceptors get net changes after the rule, from the undo log | A callback before each mutation | One guarded call per edit instead of one per slot, no plug-in code inside another's call, and no work without interceptors |
| Block data is in the chunk's state | Keys in custom data | Custom data is loaded lazily, so every `setBlock` would need another read to remove it |
| A change of public data also rewrites its block | A second version per chunk | Stores' filters, resumption, chunk caches, the checker and old clients all follow the block version unchanged |
| Pending updates are chunk state | Queues on the worker; one-shot machines | A queue dies with its worker. A machine starts only after a store's index has listed it, which is too late for the next tick. |
| The index lists a chunk's earliest update by 64-tick window | By exact tick | That would notify every worker in each tick of a flow. The price is up to 3.2 s after a failure. |
| An edit schedules its neighbors itself | A marker that the next tick expands | The marker costs a second commit for each edit at a border, even if no neighbor has a rule |
| Workers announce content to gateways | Gateways load plug-ins | Gateways need no jars and no part in a roll-out |
| The generator version includes a checksum of samples | A new field; a hash of the jar | Every stored format and identity check already has the number, and a rebuilt jar with equal output stays valid |
| A teleport is pending in the player record until the client moves on | Setting the position | An edit in flight saves its old position, and would undo the teleport |
| The movement check is a bounded A* search | A straight line | Lines between sampled block positions cut corners and stairs |

The first furnace checked for room only when an ingot was complete. When full, it cleared its progress, which switched the lamp,
which woke the furnace, without end. A test of `hasPendingBlockUpdates` found that; it now checks before it starts.

`ExtensionBenchmark` has no recorded results. The only run of `standard.yaml` with `--land-claims` (30,621 claims, 16 GiB, a shared machine)
kept all invariants, but half of its edits failed with 15.5 of 16 cores in use. Its baseline was stopped in the warm-up, so the cause is unknown.
