# The cost of the bots and of the audit

## Problem

Bots used 6 to 8 cores for 12,000 players, and most runs of `crowd.yaml`, `tenfold.yaml` and `faults.yaml` were invalid
for generator lag. A shard's profile was flat: receiving 14%, sending 8%, polling 5%, native TLS 7%, Protobuf 6%, the
history 9% and compilers 7%.

Every figure is from one run, on exclusive cores of a virtual machine whose other cores were busy. "Quarter" is
`standard.yaml` with 3,000 players, one gateway and the town's full edit rate.

## Cheaper bots

These changes were measured only together.

- Chunk updates are decoded into reused arrays, and nearby players are skipped.
- A loop sleeps for a 1 ms tick instead of waking for each frame. That adds about 1 ms to each measured latency.
- Timers are kept by tick, and the movement and timeout checks run when something is due, not every 250 ms.
- A move without an edit or a change of chunk is sent after 2 s instead of 1 s.
- Shards are threads of few JVMs, with Shenandoah and huge pages instead of ZGC.
- Another thread digests terrain and writes the history.

| | Before | After |
|---|--:|--:|
| Quarter: cores of the bots | 1.86 | 1.24 |
| Quarter: `generator_lag_p99_ms` | 4.06 | 2.04 |
| 12,000 players, 7 shards: cores of the bots | 5.8 | 4.0 |

The aim was several times less, and it is missed. System calls and TLS are now 48% of a loop, and no other class has more
than 5%. Reading idle bots' sockets only a few times a second was rejected without a trial: it would delay trade offers,
and would probably move the cost of TCP acknowledgements to the gateways' cores.

## Lag comes from busy loops and from the scheduler

A login storm gave an `ack` p99 of 204 ms. The first guess was that snapshots delayed replies in the gateway. Generator
lag was only 6.5 ms, because due sends run between frames, but frames themselves were waiting. The new
`generator_read_lag` showed it:

| 3,600 players | `generator_read_lag_p99_ms` | Residents' `ack_p99_ms` in the storm |
|---|--:|--:|
| 2 loops on 2 cores, servers on 6 | 217 | 204 |
| 3 loops on 5 cores, servers on 7 | 3.8 | 48 |

With 9 loops on 26 cores shared with the servers, `crowd.yaml` and `tenfold.yaml` still had lags of 5.9 and 6.5 ms. Each
loop ran 60% of the time, and all woke at the same instant. Ticks are now staggered, and there are up to three loops per
four cores. That default has not run at full size. With `--server-cores 17` and 9 loops on their own cores, `tenfold.yaml`
had a lag of 2.5 ms in one run, and 10.9 ms in another in which the servers were overloaded.

A quarter-size crowd on 8 shared cores then alternated the loops' time slice every 5 s:

| Time slice | `generator_lag_p99_ms` |
|---|---|
| Default | 3.70, 2.46, 3.20 |
| 1 ms | 2.43, 2.25, 1.93 |
| 0.3 ms | 2.11, 2.42, 1.72 |

Loops now request 0.5 ms, and compilers, collectors and writers have a nice value of 5. For shards of 1,000 players
that were each confined to one core, these two changes cut the lag from 3.97 to 2.08 ms.

`all-fields.yaml` passed on 8 cores before the scheduling changes, with a lag of 4.9 ms. Two runs after them met every limit
and invariant, but were invalid with lags of 12.2 ms (one loop) and 11.3 ms (four). During the second, the host withheld 10%
of the machine's busy time. That is the likely cause, but a regression on crowded cores is not excluded.

## Set-up and audit

The audit generated and compressed the terrain of each exported chunk four times. It now skips chunks whose blocks nobody
saw or wrote, digests identical replicas once, and reads generated blocks without encoding them. Before that last change,
Zstandard was 44% of its profile.

| Quarter, seconds | Before | After |
|---|--:|--:|
| Stocking; inventories now overlap with installations | 30 | 26 |
| Export, before the last change | 14 | 11 |

The rest is not in `bench`. Starting and restarting cold JVMs takes about 35 s of a full run, and the logins are limited
by the gateways' snapshot budget: 12,000 views are 11 GB.
