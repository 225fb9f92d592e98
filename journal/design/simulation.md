# Whole-cluster simulation

## Problem

Each server had a seeded fault test against fakes of its neighbours. The worker had no test, and nothing ran the five
real servers and the SDK together under faults. A run on real processes takes minutes and does not replay.

## Decisions

- **The checker of real runs is the only oracle.** A seed writes ordinary evidence files, and exports the stores over the
  simulated network. Assertions on the servers' fields would cost less, but would be a second definition of correctness.
- **One `ServerAssembly` wires real and simulated nodes.** Tests break a rule by overriding one of its methods or by
  wrapping the node's disk or network, so production has no switch for it.
- **A seed draws 2-11 of the 27 fault kinds.** We expected all kinds at once to keep the cluster down; we did not measure it.
- **Extreme clocks relax no check of P1-P4.** Only the lease journal's timestamps become unusable.
- **Broken rules have scripted scenarios, not saved seeds.** Any change to a message changes every seed, and the rarer
  breaks need hundreds of seeds (see `docs/testing.md`).

## What was wrong

| Found by | Fault | Fix |
|---|---|---|
| 1 of the first 22,000 seeds | **A false `SAVED`.** Client B abandoned its first connection and logged in elsewhere. Client C then logged in and used sequence number 91. B's old `Hello` arrived late and made B the last client again, so B could resume, and its own edit 91 got C's outcome. | Each attempt before the first `Welcome` has the next client id. A worker refuses an earlier attempt of the current client. |
| 1 of the next 98,000 seeds | **Every store stayed `recovering` for ever.** The replay after a restart paused the feed, and the check for having caught up failed because of the pause. Only a new record would repeat it, and workers could commit none without a store. | The check is repeated when the pause ends. |
| 11 of the first 700 seeds | The lease journal dropped blocks on a full disk. A 45 ms fault on all replicas left a permanent gap. | Blocks stay in the bounded queue until they are written. |
| Reading the worker | A gateway resends after 4 s, and an edit expires after 8 s. The queued resend then waited for the same chunk, and blocked the player's next edit: 4.1 s in the regression test, now under 0.2 s. | A resend whose outcome is cached needs only the player record. |
| Reading the worker | A worker without the log or the stores kept its areas, and its machines kept taking leases from healthy workers. | It reports this in renewals. Its session expires unless most workers report the same, and it opens no other meanwhile. |
| Reading the gateway | It returned to an unreachable worker every 5 s, and stalled 2.5 s each time. | The suspension lasts until the worker answers a ping. |
| 1 of the first 22,000 seeds | A fault of the simulator: a timer set under a slow clock stayed slow after the clock recovered, so a view had not converged. | Timers check the clock again. The convergence limit is unchanged. |

A new random id for each login attempt would also be safe, but the late `Hello` would then disconnect its own client for good.

For the worker without storage we first designed a reversible drain. It needed a new replicated command, and the worker's
waiting edits would still have taken leases. Refusing renewals needs no replicated state, and the session term absorbs the
different times at which workers notice a general outage. It takes up to 8 s, since a silent store connection closes only
after 6 s. A worker that reaches some stores, but no copy of one partition, is still not detected.

## Wrong guesses

- We expected the untested worker to fail many seeds. It failed none. Its two faults cost only time during a fault, which a
  liveness check after the faults end cannot see. Scripted tests with latency limits cover them.
- We expected the checker to report a broken fence. The stores stop first, at the second delta with one version.
- Breaking fence-before-read is nearly harmless while the log has the resource's entry, because it also checks versions.
  The scenario has to wait for an eviction.
- With no fsync at all, the log's replicas did not come back after a power loss, which proves little about the durability
  check. Syncing one write late loses an acknowledged edit silently.
- We expected each of 60 players on four chunks to save an edit every 250 ms with `routing: random`. None starves, but the
  longest lock wait on one worker was 0.8 s, and players saved 1-42 edits/s, against 95-131 with `placement`. The test
  requires one edit per second, which is still within the 2 s pin timeout.

## Runs and cost

| Run | Seeds | Failures |
|---|---|---|
| First version | 700 | 11, all the journal gap |
| After the journal and worker fixes, stopped early | over 22,000 | The false `SAVED` and the timer |
| After those fixes, stopped early | over 98,000 | The recovering stores |
| Commit `fa01146` with the store fix | 100,200, from seed 0 | None |

The last run took 7.7 hours of CPU time on sixteen 8-core virtual machines, whose speeds differed by a factor of two. That
is 0.28 s per seed, JIT compilation included, for 15 simulated seconds and 31,000 messages. The goal was 0.1-0.2 s. The
profile is flat: no method has more than 7%. We kept the run length, because sessions, keepalives and edit deadlines need
several seconds to time out.

Random seeds never caught the broken view cursor in 500 tries. A gateway must lag on a chunk while it can still read the
player's record, and no fault kind aims at that.

## A final view that is sampled during a repair

Seed 140000119 at b2ab2d0e fails `convergence`: a viewer lacks a chunk. A comparison finds a store's wrong copies during the second before the final sample, and gateways
then unload and resend the affected chunks, as documented. With only the sampling time changed, the seed passes at 11.67 s and from 11.90 s on, and fails between 11.77 and 11.87 s.
So the view was right, and the sample came too early. The check is unchanged. A replacement that is as strict would start its second only once no comparison is pending.

## Distant and lost zones

Half of the seeds have a round trip of 10 or 30 ms between zones. Of the first 600, one failed: with 30 ms, random routing and edits that run on the tick, one player's backlog
drained at about 4 edits a second, and had not ended after 60 s. No invariant broke. Random routing exists to move leases on every edit, so those seeds now have at most 10 ms.

`ZoneLossTest` first replaced the nodes one by one, as the runbook then said. Six of 60 seeds did not finish: the zone had two stores, and the removal of one waits until
no partition lacks a copy, which took the other's replacement timeout of 5 minutes. That wait is safe, so the runbook changed instead. With all lost stores removed together, 100 seeds pass.
The loss is a test of its own, because together with the seeds' disk faults it would exceed the fault model.

## A store that fetches a wrong copy

Seed 920027 of an unmerged build stopped a partition for good, and so failed the check of liveness. One store had wrong rows. Another had not served since the first of many crashes
of all three, and fetched the partition from the wrong one. The two then share a vote, so no two independent copies agreed, and the partition waited for an operator, as documented.
That is two faults in one partition, which the schedule means to exclude: it checks the other copies only when it damages the rows. The check and the schedule are unchanged,
so such a seed can recur. Why the second store needed a whole copy was not traced.
