# What stored content and one player can make a worker spend

The tests below were copied into c33b0fc, without their references to new settings, and failed there, except where noted.

| Row | Test |
|---|---|
| A5 | `StoredContentTest`; `RuleFaultsIT` has the row's 256 chunks, on heaps of 200 MB (not run on c33b0fc) |
| B1 | `PlayerLimitTest.leasesNothingForUnauthorizedEdits`, `limitsLeasesOfRuleThatChecksPermissionLast`; `OwnershipTest.revealsNoCountOfAnotherInventory` |
| B4 | `PlayerLimitTest.refusesConveyorsBeyondQuotaUntilAdministratorRemovesOne`; `OwnershipTest.limits*` and `PartitionMachinesTest` need new interfaces |
| B5 | `OwnershipTest`, `PlayerLimitTest.spawnsNewPlayerInFreeSpace` |
| A25 | `FullContainerTest`. Besides the row's case: full rings, repeated crafting, partial stacks and salvage. |
| A26 | `UniqueItemIdTest`, which really allocates 2^28 ids |
| A17 | See `rule-timeouts.md` |

Options without numbers were rejected on paper.

## Memory

A resource's size is unknown until it is read, and an empty container of 16,384 slots is a few bytes on the wire.

| Option | Verdict |
|---|---|
| Refuse the installation | Does nothing for stored machines, or for containers added later |
| A size limit in the read request | The store still loads the row, and 256 parallel reads cannot share one limit |
| Read a few resources at a time | Adds round trips to every large explosion |
| Check all waiting edits after each 4 MiB of loads | Chosen. Small edits pay one comparison. |

A limit per edit is not enough: many machines can each fit it. So the cache has a hard limit, above which waiting edits
lose their pins. The youngest go first; taking the largest first would always abort the edit that is nearly complete.
Three more things grew without bound: images that wait for a slow fence, the machines of one listing or one worker,
and cancelled machines whose next step is years away.

The first version of `boundsMemoryOfManyMachinesThatEachFitTheLimit` passed on c33b0fc, because `worker_cache_bytes` was set
only after an eviction. The gauge now follows each load, and the test also requires preempted steps.

A rule's own `RejectionException` does not count toward suspension, since existing machines may reject every idle step.

## Authorization of existing plug-ins

They check in `apply`. Loading nothing in advance would make a legitimate edit of 250 chunks restart 250 times. Instead the
rule is run once on the cache and rolled back, only if the edit would otherwise wait. If it stops at a foreign resource, it has passed
the checks that precede its first access. One that checks last still loads everything, and is bounded by its cost.

## Cost

| Where the budget lives | Verdict |
|---|---|
| Each worker | A player chooses the anchor, and so gets one budget per worker |
| The player record | Exact, but the record arrives together with the loads that it should prevent, and it adds log bytes |
| The gateway, from a cost in the reply | Chosen: one bucket with the edit rate, and `RETRY` loses nothing |

The gateway has admitted 128 edits before the first cost arrives, so workers keep a second, larger budget. Rule time is
charged only when slow runs repeat; otherwise one garbage collection would throttle whoever was running.

## Quotas

They are in the engine, so they cover plug-ins, and count steps instead of machines, so that a field of slow crops fits.
`Machine` has no owner field. A list of positions in the player record cannot be refunded when someone else removes the
machine, so the chunk records the payer in custom data, and no stored format changes. An unlinked conveyor's owner is kept in
a machine that is almost never due, which explosions and `BreakBlock` already respect.

A listing now returns only the chunks whose digests differ from the worker's. Within one chunk, installation still costs
time proportional to its machines: at most 1,920 for one player.

## Unique item ids

Fencing tokens leave only 4 bits for a counter, so a worker replaces its session instead, as a restart does. The 2^24
sessions between restores remain a limit.

## `town-abuse.yaml`

Two runs at `one_machine` size kept all 14 invariants and failed no edit. The builders saved 25 edits/s and had 88% rejected.
Both runs were invalid: other work kept the load average above 60 on 32 cores, and the generator lagged by 50 ms. Both
missed the ratio of 1.25, and neither separates the abusers' effect from that load. The criterion needs an idle machine.

| Build | Baseline p99, ms | Ratio |
|---|---|---|
| ae8bad4, before the gateway's limits | 750-830 | 1.7-2.1 |
| 1bacb52 | 390-450 | 2.5-2.9 |
