# Loading views

## Problem

No benchmark had logins, teleports or reconnects in a measured phase. `scenarios/workloads/view-loads.yaml` and
`unreliable-clients.yaml` add them. They ran at a quarter of their size with one gateway, once per variant, so uneven
gateway weights were covered only by raising that gateway's login rate.

Reading the code showed three gaps, which were closed before the first run and so have no measured baseline:

- A viewer got 40 chunks per flush delay, so 169 chunks took at least 300 ms. It is now flushed every 15 ms while it loads.
- Walking players could put the gateway's snapshot budget into unbounded debt, which starved logins and teleports. A
  quarter of the rate is now reserved for those.
- After a reconnect the gateway fetched 6 KB to confirm each chunk. It now resumes from version 0, which a store accepts
  without reading terrain if no block was ever set. Resuming from any version that a client claims would save more, but a
  false claim would corrupt the entry that other viewers share.

The first version of that confirmation kept its callback after a snapshot, so a later change of store marked an edited
chunk as unedited. 500 simulator seeds and `all-fields.yaml` missed that. A test with real stores,
`BlockSubscriptionTest`, found it.

## Results

Servers had 6 cores and bots 2. `ack` includes time in [overloaded bots](bot-cost.md).

| Phase, per gateway | `chunk_load_p99_ms` | `view_load_p99_ms` | Residents' `ack_p99_ms` |
|---|--:|--:|--:|
| 112 logins/s | 276 | 326 | 88 |
| 60 random teleports/s | 76 | 101 | 57 |
| 600 players at 1.2 chunks/s | 46 | | 62 |
| 600 teleports into the town in 5 s | 97 | 114 | 48 |
| Moving crowd of 600 | 24 | | 43 |
| Radius 10-12, with 1,000 unreliable clients | 75 | | 78 |

Unreliable clients had no failed edit. Their `reconnect` p50 of 1,060 ms is the SDK's random delay plus five round trips.

## 300 logins per second on one gateway

These need 285 MB/s, which exceeds the budget, raised from 192 to 256 MiB/s.

- All loading viewers were flushed in one round, which put up to 4 MB ahead of replies. Each now has its own timer, and
  the budget's burst is 4 ms instead of 15.
- Checking the budget for each chunk then gave each of thousands of viewers one chunk per flush. Their scans were 43% of
  the event loop. An admitted viewer now uses its whole allowance, and flushes fell from 21% to 14% of the gateway's CPU.

With 7 cores for servers and 5 for bots, residents' `ack` p99 was 25 ms before the storm, 48 ms during it and 29 ms after
it, and their `chunk_load` p99 stayed at 30 ms. The arrivals' views took 1.2 s at p99.

## Slow readers

Readers of 30 KB/s in the town, which needs more, timed out on so many edits that their group's `failed_fraction` was
0.32. Two changes together cut it to at most 0.00002, in three runs: the gateway drops changes above a backlog of 64 KiB,
and slow bots have a 32 KiB receive buffer, without which the kernel hides their backlog from the gateway. Their `ack` p99
is still 8.5 s, including stalls of 3 s.

## At full size

On 32 shared cores, `view-loads.yaml` had a worst `ack` p99 of 38 ms and loaded views in 146 ms. It missed one limit:
visibility in the moving crowd of 2,400, at 154 ms. On 9 server cores it had failed, with chunk loads of 29 s.

`unreliable-clients.yaml` missed one limit, because 0.08% of the slow readers' edits timed out. A connection that has dropped
changes now keeps a backlog of 8 KiB instead of 64 until its view is complete. The next run passed with no failed edit; the
slow readers' worst p99 went from 8.6 to 8.0 s.
