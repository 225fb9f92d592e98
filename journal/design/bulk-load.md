# Bulk loads, and what the benchmarks could not show

## Problem

Benchmarks stored terrain and padding that every store can compute again. A rebuild copied almost nothing, so a rebuild that
never ends at 150 MB per partition went unnoticed. We needed up to 2 TB of ordinary data, put into a cluster that is already
running on other machines, and an audit that notices a change to any of it.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
|---|---|
| Ordinary edits under leases | Safe by construction, but every byte passes one Raft group, and is stored again in the audit trail and the evidence. |
| Offline, as a restore does | `bench --dir` runs against a cluster whose disks it cannot reach. |
| Each store loads by itself, as it generates terrain | Copies differ at any marker during the load, a store that is down misses it silently, and it races with a player's first edit. |
| A separate table of immutable rows | Not ordinary: comparison, copies and backups would each need a special case, which is what hid the faults. |
| Loaded chunks at version 1 | A worker that holds version 0 would write a second version 1. The log would have to filter each step by its fence table, and views would need a delta. |
| **A log record that lists up to 16 MiB of chunks; each copy ingests them at version 0** | Chosen. The log carries about 7 bytes a chunk. |

What makes it safe:

- Whether a chunk is filled depends only on its state at the step's position, so copies agree, and a repeated step does nothing.
- The partition is flushed before the ingestion. Otherwise a queued checkpoint's snapshot, or a marker replayed after a crash, would see later rows.
- The step pins and loads its cache entries. Otherwise an entry read before the ingestion lacks the data, and its next flush erases it.
- States are ingested last, and other rows are read only through a state.
- The step breaks the audit chain, because it is not in the trail.

The price: a partition's later records wait for the step, and a worker that holds a chunk during its step does not see the
padding until it reads the chunk again.

## The audit

Exporting 100 GB four times to the coordinator was never practical, and neither is 5 KB of terrain per chunk (10 GB per copy).
Stores replace the padding by its length and CRC-32C. The padding starts with the loaded terrain's checksum, so a store can
omit terrain that still matches without running the generator. An image shrinks to under 64 bytes, and the checker needs no new
model: it compares the export from before the run with every copy's afterwards. It did have to learn that a resource of version 0
can be missing.

## Sizes as a distribution

A table of quantiles would have served every distribution, but 1,024 of them lose a lognormal's tail (a cap of 900,000 for a
mean of 30,000 is reached by 1 chunk in 20,000), and a plan is stored once per partition. Plans name the distribution instead.
The first format of a stored plan has no version and starts with its count of regions, so the new one starts with an impossible count.

## Measured

One run on a shared 32-core machine whose load average fell from about 100 to 20, with three stores and a memory budget of 6 GiB:
192 x 192 chunks of 25,000 bytes (878 MiB) loaded in 25 s, after a first attempt was killed at 35 MiB. Each store then held 925 MiB,
and a backup held 881 MiB, so the data does not compress. That run does not show the load's speed limit, and 100 GB was not tried.

## The other additions

- **Abusive players** keep one SDK client, under a transport that hides refusals from it. A new client per login would abandon
  edits with unknown outcomes; this way every edit stays checkable. They get their own shard, or their traffic would be measured as
  the others' latency. Four groups of five were chosen over twenty who do everything, because one player's limits are shared by all
  that it does. Before any limit was added, on that machine at a load average near 100, they raised the others' p99 by 3.4 to 4.1 times, with all
  invariants intact. That run was invalid through generator lag, so it shows only that the load works.
- **`cpu_throttle`** sends its signals through one shell, not a new one per signal. It takes no lock: another fault may hold the
  node's lock while it waits for the stopped process to answer.
- **`slow_network`** releases the oldest held message at each timer, so ending the fault reorders nothing.
- **Traces** are sampled by player id and sequence number, so no request needs a flag. The commit log's stage is not split into network,
  replication and fsync, which would need a stamp in each of its answers.

| Addition | Test |
|---|---|
| Bulk load: one position, no overwriting, restarts, rebuilds, a missed step | `BulkLoadTest`, `WorldCommandIT` |
| A lost or changed loaded chunk is reported | `StorageCheckTest.detectsReplicaThatLostOrChangedLoadedChunk` |
| Distributions of `chunk_bytes`; plans of the first format | `ScenarioParserTest`, `BulkLoadTest.readsGenerationStateOfFirstFormat` |
| Slow readers' rows, transfers, steal time, the latency breakdown | `ReportTest` |
| Repair time of external faults | `RedundancyHistoryTest` |
| `slow_network`, `cpu_throttle`, `downlink_bytes_per_s` | `FaultInjectionTest`, `CpuThrottleTest`, `BotTransportTest` |
| A lost shard, with an edited world, delayed acceptances and both new faults | `BenchIT.reportsSlowNodesOnEditedWorldDespiteLostShard`, `CoordinatorTest` |
