# Restarts under full load

## Problem

Rolling restarts, zone failures and lost disks had run with 300 players. `scenarios/workloads/operations.yaml` runs them
with 12,000. No edit failed and all invariants held, but a *graceful* gateway stop delayed edits for 4.6 s, and a
restarted store needed 14 to 17 s to serve. Figures are from single runs on 16 server cores.

## Stopping a gateway

It disconnected all players at once. The others logged in about 1,400 a second, at 1.2 ms per token and 1.5 ms per handshake.

| Two gateways restarted in 25 s | Builders' `ack` p99, ms | `chunk_load` p99, ms |
|---|---|---|
| Before | 1,625 | 3,022 |
| 600 players a second, no random delay, RS256 | 46; 139 in a run beside builds | 41; 118 |

RS256 cut the verifiers' time for 12,000 logins to cold gateways from 24 to 3.6 core-seconds. The price of pacing is a
longer stop: 5.7 s instead of 1.7 for 3,000 players. A native ECDSA provider would have been one more platform-specific library.

Moving players back to a restarted gateway was considered and not built. A gateway cannot know which others a client may use,
so it could disconnect the same players forever.

## Power loss of all nodes

Gateways started 6 s before the stores, and spent four cores on logins that could only time out. They now listen once a
worker is live. With that, RS256 and the [hedge budget](cold-world.md), `recovery_s` was 27 and 40 in two runs, against 39
before, so the gain is not proven. Edits timed out for 13 and 19 s, against 25. The second run shared the machine with builds.

The rest is JVM start-up: 2.2 core-seconds per node before it listens, with a flat profile, and then about 8 for each
worker's optimizing compiler. Restarting workers four at a time, 5 s apart, delays edits for up to 2 s for the same reason.

## Reserving the heap

A restarted store applied 4,000 deltas/s instead of 500,000, for exactly as long as `HeapReservation` ran. `madvise` holds
the process's mapping lock, a huge page takes about 4 ms on this virtual machine, and a growing `malloc` arena needs that
lock. One run gave each store another method, and restarted each twice:

| Method | Seconds from launch until all partitions are served, within 2 s |
|---|---|
| `madvise` | 15, 13 |
| `madvise`, sleeping half the time | 8, 8 |
| Touching pages, which locks only their mapping (chosen) | 6, 5 |

## Missed steps of a cut-off worker

The zone partition showed an infinite p99 long after players had recovered. Cut-off workers kept reporting skipped machine
steps, which their successors were running. `bench` now counts those at the start of the fault, so no total changes.
Deriving misses from the expected step count was rejected, because scrape times make it inexact by a whole period.

An independent review found that the first rule also moved real misses, and required a pause or partition, an earlier expiry,
no step saved since, and steps saved by another worker. It does not verify the successor's rate.

## The whole scenario

| `ack` p99, ms | Before | Before the change to the heap | At 5b0afc6 |
|---|---|---|---|
| From 5 s after a zone partition | Infinite | 40 | 177 |
| From 5 s after a zone's power loss, as its nodes restart | 725 | 175 | 798 |
| Rolling restart; the first run ended within the gateways | 2,586 | 360 | 410 |

The last two columns differ for an unknown reason. The zone's restart therefore shows no proven gain.
