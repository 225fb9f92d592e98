# Commit log: unflushed records are replicated state

## Problem

The Raft log holds refused batches as well as accepted ones. A replica that restarts from a snapshot at index 100 and
feeds a store at index 80 from that log no longer knows that batch 90 was refused. One partition whose stores are down
would also stop the truncation of the whole log.

## Options

| Option | Result |
|---|---|
| Feed from the Raft log, with a verdict file and a spill file per stalled partition | Not built. It needs two more disk formats and their own transfer to an empty replica, and ties Raft truncation to stores. |
| Keep accepted records in the state machine until stores flush them | Built. Snapshots preserve verdicts, and any replica can feed. It costs heap, and snapshots grow while a store is down. |

Records are in 16 KiB append-only pages. Truncation drops whole pages and so changes the hard limit's verdicts. Page
boundaries must therefore be equal on all replicas, also after a restore, which a test checks byte for byte.

## Other decisions, from reasoning and not from measurement

- **Limits.** An equal share of the budget would block a town at 1/256 of it. The limit is a multiple of the unused
  budget instead. That alone lets many stalled partitions take nearly everything, so they share only half.
- **Finding the leader.** With one connection and leader hints, a client leaves a paused leader after a timeout, and a
  follower then sends it back until the election ends. Clients now connect to every replica. In simulation, with 0.1 to
  1 ms of network delay, pending batches commit within 20 ms of the election, after a crash or a pause.
- **Overload.** A "resend" answer makes clients resend batches that are still queued. A new epoch passes through the log
  behind those batches, so only dropped ones are resent.
- **Floors.** Evicting a lease just after its grant can raise a floor above a fence in flight. Clients delay retirements
  by 1 to 2 s, and there are 65,536 floors. The rate of false refusals has not been measured.

## Faults found in review

- The leader skipped a progress report that equalled the previous one. After a cancelled and restarted move in an idle
  world, the new copy would never have been confirmed. Every report is now proposed.
- A deposed leader announced its old epoch to new clients. A restarted store could have received an old map and deleted
  a copy. Announcements now wait for a confirmation of leadership.

## Checks

`RandomFaultTest` passed 643 further seeds of 643. Each has 10 rounds of a log fault together with a store's power loss,
rollback or disk loss. Five deliberate faults were each caught by a test: no position floor, no deduplication, no
withdrawal of reports, no retention for a copying store, and no confirmation before an announcement.

## Speed

All figures come from temporary programs on a shared 32-core virtual machine with a load average of 16 to 51, so they
are noisy. An edit has 2.5 guards, spread evenly over 2,000,000 entries, and 64 bytes in two of 256 partitions.

The expected bottleneck was copying. A profile instead put about 40% of samples in fence lookups, which miss the cache.
Median nanoseconds per edit in `apply`, in three series of alternating runs:

| Variant | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| Look up each guard to check it, and again to update it | 978, 1251, 1263 | 903, 972, 809 | |
| The same after a branch-free prefetch pass | 792, 899, 581 | | |
| Look up all rows in one tight loop, and reuse them (kept) | | 605, 911, 622 | 929, 637, 721 |
| Both changes | | | 642, 848, 616 |

The prefetch pass added nothing measurable to the kept variant, so it was left out.

Three replica processes with TLS and fsync, 4 synthetic workers and 3 feed readers, 6 s per rate, one run each. The
readers received exactly the accepted byte count, and 2,000,000 fences took 4.0 to 4.6 s.

| Run | Load average | p99 at 36,000 edits/s | p99 at 300,000 | Accepted of 1,000,000 edits/s | Of 3,000,000 |
|---|---|---|---|---|---|
| First version, with the profiler | 17 | 256 ms | 244 ms | 397,000 | 319,000 |
| Kept version | 49 | 25 ms | 1,243 ms | 454,000 | 258,000 |
| Kept version, fixed pre-touched heap with huge pages | 51 | 16 ms | 23 ms | 576,000 | 489,000 |

The goal of 1,000,000 edits/s was not reached. At that rate `apply` alone would take 60% to 90% of the event loop, which
also runs TLS and the feed. The next steps are a run on an idle machine, and moving TLS off that thread.
