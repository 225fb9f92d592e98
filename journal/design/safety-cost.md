# The cost of the safety work

Per-player limits, quotas, edit traces, verdict hashes and the comparison of copies all add work to the path of an edit. The
shared development machine could not time them, so these runs used new virtual machines that ran nothing else: 32 AMD EPYC
cores and 125 GiB, on a host with other tenants. Every run is listed, in order. No scenario's limit changed.

```sh
./wildhearth bench scenarios/standard.yaml --size one_machine --output results
```

## `standard.yaml`

Each series had its own machine. Times are in ms. The host wait is the time that the virtual CPUs waited for the host during the
whole run, with set-up and audit. Steal time covers only the measured phase, and the release c33b0fc does not report it.

| Series | Commit | Result | Worst class's p99 | `ack` p50 | `ack` p99 | Visibility p99 | Server cores | Host wait, s | Steal, cores |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| 1 | c33b0fc | Invalid: generator lag of 10.6 ms | At least 581 | | | 498-584 | | 1,004 | |
| 1 | 4d21609 | Passes | 40.1 | 12.1 | 29.7 | 72.5 | 10.60 | 13 | 0.01 |
| 2 | c33b0fc | Passes | 44.7 | 12.8 | 32.9 | 76.0 | 11.31 | 399 | |
| 2 | c1c8ab4 | Misses 21 limits | 221.1 | 14.6 | 150.8 | 205.6 | 11.50 | 90 | 1.48 |
| 2 | c33b0fc | Misses 1 limit | 61.3 | 17.0 | 42.2 | 81.0 | 11.80 | 150 | |
| 2 | c1c8ab4 | Misses 3 limits | 62.4 | 13.4 | 43.9 | 77.9 | 11.29 | 51 | 0.33 |
| 2 | c33b0fc | Passes | 45.2 | 12.6 | 32.7 | 74.1 | 10.52 | 18 | |
| 2 | c1c8ab4 | Passes | 41.2 | 12.2 | 30.3 | 72.6 | 10.48 | 3 | 0.00 |
| 3 | 4230879 | Passes | 35.6 | 12.6 | 30.0 | 75.6 | 10.87 | 1 | 0.01 |
| 4 | e5e3c22 | Passes | 38.4 | 13.8 | 35.0 | 75.3 | 11.47 | 1 | 0.01 |
| 4 | e5e3c22 | Passes | 35.2 | 13.2 | 31.0 | 74.9 | 11.41 | 1 | 0.01 |

The first run's summary was lost to a mistake in the script that printed it. In the other ten, all 14 invariants held, no edit
failed, and 35,400 edits/s were saved.

- **Processors.** Series 2 is the alternating comparison. Its medians are 11.31 cores for the release and 11.29 for c1c8ab4, each
  with a range of over one core. A cost below about a tenth would not show.
- **Latency.** The medians of the worst p99 are 45 ms for the release and 62 ms for c1c8ab4, which passed one run of three against
  two. Both of its misses had steal time in the measured phase, and all five runs of later code without it passed. The host is
  therefore the likely cause, but the release's steal time is unknown and three runs do not exclude a greater sensitivity to it.
- **Later changes.** 4230879 adds the overlapped handover, and e5e3c22 acquires chunks ahead of moving players. The builders' distant
  trades, until then the worst class, fell from 41 ms to 35-38 ms or less. e5e3c22 used 0.9 cores more than the quiet runs of series 1
  and 2, and its median was about 1 ms higher. The machines differed and the runs did not alternate, so neither difference is established.

## `faults.yaml`

Both runs pass, with all 14 invariants and no failed player edit. The first four figures are the longest outages of a chunk, in ms.

| Commit | Killed lock leader | Paused lock leader | Killed log leader | Paused worker | Reconnect p99 | Recovery from quorum loss | Server cores |
|---|--:|--:|--:|--:|--:|--:|--:|
| 4d21609 | 155 | 415 | 171 | 1,630 | 1,466 | 1 s | 11.5 |
| 4230879 | 236 | 403 | 133 | 1,591 | 1,328 | 1 s | 11.6 |

## `town-abuse.yaml`

Both runs pass, with all 14 invariants. The figures are the p99 in ms without and with the abusive players, and their ratio, whose
limit is 1.25.

| Commit | Town | Builders | Explorers |
|---|---|---|---|
| 4d21609 | 17.4, 18.4: 1.056 | 17.3, 18.1: 1.045 | 17.0, 18.3: 1.074 |
| 4230879 | 17.4, 17.8: 1.023 | 17.0, 17.2: 1.014 | 17.0, 17.4: 1.024 |

Single seconds are worse than the phase: the highest p99 of one second was 37 and 36 ms with the abusive players, and 32 and
18 ms without them.

## `repair.yaml`

The one run at `one_machine` size, at b12d37e, **fails**: it misses 23 limits. It was valid, had no steal time, and kept all 14
invariants. No session expired and no process exited.

| Metric | Value | Limit |
|---|--:|--:|
| `redundancy_restored_s` after the lost disk and the damaged file | 112 | 45 |
| `redundancy_restored_s` after the long outage | Not within the run | 30 |
| `store_transfer_bytes` in the long outage | 7.5 GB, of 14.5 GB in the run | 1.5 GB |
| `failed_fraction` | 0.036 | 0 |
| Worst group's `ack` p99 | Infinite in every phase | 100 ms |
| Visibility p99 in `steady`, `lost_disk`, `damaged_file` and `long_outage` | 1,477, 9,191, 5,628 and 4,628 ms | 200 ms |

The servers used 14.9 of their 16 cores, and the stores 6.5, against 1.8 in `standard.yaml`. Edits timed out in every 10 s of the
first 160 s, so also before the first fault, and again from 190 to 250 s. The cause is not established. A lack of processors fits
these figures, but nothing was profiled. The stores also logged 256 damaged copies, and one database repair with the reason
"the chain of writes is broken", although the fault truncates a single file.
