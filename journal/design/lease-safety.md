# Lease safety, clocks and fencing

## Problem

A worker can pause after checking its lease and wake after another has taken over. A lock leader can do the same after
being deposed. A failover with 200,000 leases must lose none, grant none twice and cause no re-acquisition.

## Decisions

The alternatives in this section were rejected by reasoning and were not built.

- **Tokens protect data; clocks only start takeovers.** No check on the worker can rule out a pause just after the check.
  Each grant takes the next value of one replicated counter, the new holder commits a fence before it reads, and the
  commit log refuses lower tokens.
- **Sessions expire, not leases.** Renewal and failover cost work per worker. Expiry is one entry that touches only
  contended leases, and a sweep removes the other rows later.
- **The worker counts 90% of a term from sending.** With a worker clock 5% slow and a leader clock 5% fast, the worker stops
  after 0.9/0.95 = 0.947 terms, and the leader expires after 1/1.05 = 0.952. The term is stored with the session, so a
  leader with a shorter setting cannot cut it.
- **Expiry needs a term on two clocks.** An isolated or paused leader sees every session as overdue. If it appended
  expiries and then kept or regained leadership, they would commit. A second clock advances only while a majority
  confirms the leader, by at most 150 ms per confirmation.
- **Undelivered events are replicated.** A reconnecting worker sends one number, instead of reconciling its lease list.
- **Revocations are sent before their cause commits.** A holder may release at any time, so this is safe, and the two
  commits of a handover overlap. The latency gain was not measured.
- **A closed connection does not end a session.** A reset does not prove that the worker is dead, so a killed worker costs
  a term unless it restarts sooner. [Refused connections](crashed-workers.md) later shortened that.
- **A superseded process keeps asking.** With a permanent fence, a dead process's delayed first request could exclude its
  live successor for good.

A known cost: each new leader gives every session a term plus 500 ms, so repeated elections prolong a dead session.

## Evidence

`RandomFaultTest` passed 600 seeds of crashes, power loss, wiped disks, pauses, partitions, duplicates and drift, on 3 and 5
replicas, before the speed changes below. Each rule in the table was broken once in a scratch copy.

| Broken rule | Caught by |
|---|---|
| The worker counts 130% of a term | `RandomFaultTest`, `transfersLeasesOfPausedWorkerAfterItsDeadline` |
| Renewals skip the leadership confirmation | `leaderWithoutMajorityAnswersNoRenewal` |
| Expiry ignores the second clock | `keepsSessionsWhenAllProcessesPause` |
| Grants never report waiters | `grantsInArrivalOrderAndSaysWhetherOthersWait`, `RandomFaultTest` |

The first exclusivity check was wrong, and failed on seed 9. On each grant it required that no other valid session held the
resource, without asking whether the recipient's own session was still valid; a grant can arrive after its session has
expired. It now checks, after every grant and renewal, that no two valid sessions hold one resource.

The first lease journal lost events when all replicas lost power, because a restart replays nothing before the snapshot.
Syncing each block was not enough: `hasEveryEventAfterPowerLossOfAllReplicas` failed until snapshots waited for the journal.

## Speed

All figures come from throwaway drivers on a shared 32-core machine at a load average of 30 to 57, with 2,000,000 leases
held. They are noisy, and the goal of 500,000 grants/s was not shown.

| State machine alone, thread CPU time, three alternating runs | Result |
|---|---|
| One grant and its release | 916 to 1,048 ns |
| The same after prefetching each batch's rows (lookups were 57 to 80% of the profile) | 448 to 544 ns |
| Taking a snapshot; expiring the session that holds every lease (first call of each) | 5 to 8 ms each |
| Restoring a snapshot | 144 to 205 ms |

| Three replica processes, TLS and fsync, 8 workers, with prefetching | Grants/s, each with its release |
|---|---|
| Lease journal off, two runs | 373,000 to 414,000 |
| Lease journal on, one run | 328,000 to 344,000 |
| Under the profiler, one run | 332,000 to 348,000 |
| The same without early revocations for batches over 512 requests, two runs | 373,000 to 393,000 |

A call per observer and event was then 18% of the leader's profile. It was removed, but not measured again.

At saturation, grants resumed 653 to 745 ms after a leader kill (three runs). After a leader pause they resumed in 778 ms
in one run and in 2,171 ms in another, for a reason that was not found. In a third, another replica was still recovering,
so there was no quorum until the leader resumed. No session expired in any run. A restarted replica's event loop stalled for
up to 3 s while it recovered.
