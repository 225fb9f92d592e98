# A cold world in little memory

## Problem

No run had combined `chunk_bytes` for the whole world with a memory limit. `scenarios/workloads/cold-world.yaml` has 50 KB
chunks, 12,000 players and 24 GiB, which gave each worker a cache of 92 MB. **99.9% of its edits failed**, and it never
recovered. All invariants held. Per-second metrics and thread times showed four faults that fed each other:

| Observation | Cause |
|---|---|
| Workers' collectors used 3.9 cores | Each read carried 45 KB of custom data that no rule used. |
| Several reads per lease | A full cache evicted all terrain before any lease, at every tick. Each block edit then read its chunk again. |
| Two of three reads were hedges | All stores were slow, so every read went to all three. |
| Up to 978,000 resends/s | A full worker answered `RETRY`, and gateways resent each player's whole backlog. |

## Changes

Every figure is from one run on 16 server cores.

| Change | Failed edits | Worst p99, ms | Server cores |
|---|---|---|---|
| None | 99.9% | Infinite | 15.9 |
| Custom data above 4 KiB on demand; a quarter of the cache for terrain; a hedge budget; a window after retries | 0 | 61 | 13.7 |
| Omitted data no longer counts toward the cache; heaps of 16 GiB instead of 13; early batch closing | 0 | 29 | 10.3 |

The changes within a row were not measured separately. Each of the first four has a test that fails without it.

- **The store still reads the padding from disk** whenever a worker's read misses its cache, as it does with real custom
  data. Skipping that would have made `chunk_bytes` meaningless.
- **The edit, not each resource, records the need for custom data.** That can fetch too much, but restarts a rule only once.
- **A second read is not checked against the lease's latest position.** That position rises with each commit, so a read of
  a busy chunk would never have been current. No uncommitted edit can have changed a part that is not loaded.
- **Hedges earn their budget by winning.** A limit on outstanding hedges was rejected on paper: calls that wait for an
  unavailable partition would hold it forever.

An independent review found that omitted data still counted toward the cache, and that the pin timeout gave a chunk away
during its second read. It also ran 400 seeds of a fault test that checks the values of large custom data.

## The same faults elsewhere

After a power loss, workers had sent up to 126,000 hedges/s for 6,000 leases/s, mostly to stores that had just refused them.
With the budget and a growing backoff, the peak was 15,000.

## Little memory remains expensive

With 16 GiB, 6,000 logins in 5 s on top of 6,000 players failed no edit, but their views took 25 s and the p99 was 184 ms.
Collectors used up to 4 cores, at only 110-150 MB/s of allocation per node, because gateways and stores had 736 MB heaps.
Heaps that were a tenth larger changed nothing beyond the noise (161 ms, 26 s).
