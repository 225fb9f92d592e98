# The gateway's event loop

## Problem

On separate machines, one gateway's loop was 48-61% busy with 3,000 players, so three gateways of four would reach 64-81%
before any collection. The four gateways used 4.4 cores, and the aim was 2.

All figures are from `standard.yaml` on separate virtual machines, whose network is a user-space tunnel. It takes 1.5 to 1.7
more cores on each gateway's machine. Profiles are 30 s of async-profiler with kernel frames, of one gateway, in one run each.

## Where the time goes

| Milliseconds per second | 49cfb61: 3,000 players, 60 workers | With regions and effects in replies: about 4,300 players, 12 workers |
|---|--:|--:|
| **Event loop** | **594** | **581** |
| Building frames: deltas, nearby players, snapshots | 160 | 243 |
| Applying deltas, and notifying viewers | 114 | 119 |
| Sockets, TLS and decoding of messages from and to nodes | 196 | 92 |
| Players' frames, and workers' replies | 69 | 71 |
| **I/O threads** | **513** | **652** |
| `send` | 210 | 285 |
| Encryption | 94 | 150 |
| Reading, and waking up | 181 | 182 |

No method has more than 5% of the loop. The samples fall on first accesses to objects: a frame touches about 20, each 0.1 s
after its last use. A pointer chase on these machines takes over 200 ns per step; see [collectors](garbage-collectors.md).

## Roofline

A gateway with 3,000 players takes 6,600 edits and sends 27,000 frames a second. Visibility has a limit of 100 ms at p99, and
measured 96-104 ms with the flush delay of 60 ms, so the frames cannot be fewer. Cycles are microseconds at 2.6 GHz; these
machines have no hardware counters.

| | System calls | Wake-ups | Unavoidable time | Measured time |
|---|---|---|---|---|
| Per frame | 1 `send` | 0.04, at one per 2 ms in each I/O thread | 7.8 us in the kernel, or 13 on [loopback](fan-out.md#roofline); 3.5 us in the TLS library. 29,000 cycles. | 12 us on an I/O thread, and 6 on the loop. 47,000 cycles. |
| Per edit, without its 4.1 frames | 1.1 `recv`; 1.2 for messages to and from 60 workers, or 0.3 with regions and 12 | 0.08 of the loop | 3 us in `recv`, 4 us in the TLS library. 18,000 cycles. | 19 us on an I/O thread, and 66 on the loop, most of it for other players' deltas |

The kernel and the TLS library alone therefore need 0.35 cores per gateway, and 0.49 on loopback. **The aim of 2 cores for four
gateways on one machine equals that floor, and is missed.** So is 0.5 cores per 1,000 players for a whole cluster, as long as
gateways take 0.3 of it.

## Several loops in one process

These were examined on paper.

| Design | Why not |
|---|---|
| Independent shards, with players assigned at random | Each shard has its own links and subscriptions, so messages from workers and stores double. They were a third of the loop. |
| Sessions and views on the I/O threads, and a shared loop for links | Every delta and snapshot crosses threads once per shard, and the cache, limits and presence need a second copy or locks. It saves no hand-off. |
| A loop for edits and one for views | A reply and its effect share a frame and a cursor. |
| **One loop per process, and more processes** | Chosen. With [regions](../../docs/regions.md), a second gateway on a machine is a shard whose subscriptions and workers hardly overlap with the first's. It also has its own heap, and needs no code. |

With three gateways of about 4,000 players and 12 workers, the loops were 53, 54 and 58% busy, and each I/O thread about 30%. Most of that gain is
the regions'. **With 60 workers the loop is no less busy than the release's.** A later build, which also had packed deltas and changeable views, had
53 to 55% on three of four gateways and 69% on the fullest, and 4.4 cores in all. Three gateways with 60 workers, and two gateways on one
machine, were not measured.

## Changes

| Change | Gain by itself |
|---|---|
| A busy loop wakes only for its timers | Gateway cores 4.79 to 4.37, and 3.88 to 3.74, against the other variant of the same run. The median was unchanged. Together with prefetching it was only 4.69, so the noise is about 3%. |
| Timeouts, regional reviews and reports, and presence rounds run in batches | By the profile, steps of 2 to 5 ms, twelve times a second, are now a tenth of that. The effect on the p99 was not measured. |
| Replies precede view loads in a round, and a round has at most 32 of those | Not measured; it bounds a reply's wait when many players teleport |
| A move's subscribers are found by area | By arithmetic, 1 or 2 lookups per move instead of up to 78 with 40 gateways |

## What did not help

| Attempt | Result |
|---|---|
| Pacing only the loop's socket reads, while tasks still wake it | 4.57 cores against 4.79 |
| Prefetching a round's viewers, in five passes of one reference each | 4.62 against 4.79, and 3.82 against 3.88; a median 1.4 and 1.7 ms lower. It needs a method in seven classes, and the cores are within the noise, so it was not kept. |
| Measuring on the development machine | At a load average of 50 to 117, gateways shed their players and the profiles showed logins |

## Remaining

- Each gateway still tells every other of its changed areas, eight times a second. With 40 gateways that is about 1% of their packets.
- In the run with three gateways, the p99 of each 2 s was 50 to 80 ms until the fullest gateway was judged slow and emptied within
  5 s. The other two then had 6,000 players each, and the p99 reached 2.6 s. The rules for slow gateways changed because of it.

| Behaviour | Test |
|---|---|
| Replies precede view loads | `FlushTest.answersBeforeItHasMovedAllViews` |
| Scans let other work run | `BatchesTest`, `PresenceTest.forgetsPlayersWhoLeaveWhileRoundsTakeSeveralBatches` |
| Deferred tasks wait, and run | `PacedIoHandlerTest.defersTaskUntilEndOfReadInterval` |
