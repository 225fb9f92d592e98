# The overlapped handover

On separate machines, the worst class of `standard.yaml` is the distant trade, and its tail is the wait for a lease. The
steps of a handover ran one after another. They now overlap. **All gains on this page are simulated**; the change has not
been timed on real machines here.

## Where an edit's time went in release c33b0fc

A scratch build timed the stages of sampled edits: `standard.yaml`, a warm 1024 x 1024 world, 4 gateways, 60 workers on 15
machines, and 40 machines in all, joined by a user-space tunnel that queues as packet rates rise. Each process measured
only durations on its own clock. A link's time is the caller's wait less the callee's, so it includes both loops' delay in
reading, about 5 ms in all. There were three runs of 200 s, none audited. This is the first, whose machines were least
starved: the mean of the middle fifth and of the slowest 2%, in ms.

| Stage | Builder's block edit | Distant trade |
|---|---|---|
| Player to gateway and back | 5.9, 9.1 | 6.0, 9.5 |
| Gateway to worker and back | 4.2, 8.0 | 4.4, 7.8 |
| Probe | 3.6, 4.4 | 3.6, 5.3 |
| Worker to log and back | 2.9, 3.2 | 2.8, 3.8 |
| Replication and fsync | 3.1, 3.1 | 3.1, 3.3 |
| Four batch timers | 7.9, 9.2 | 7.6, 8.7 |
| Thread hand-offs, run queue, the bot's tick | 2.0, 3.4 | 1.7, 3.7 |
| Waiting for leases | 0, 18.4 | 21.8, 42.0 |
| Whole edit: p50, p99 | 30, 57 | 51, 80 |

Game logic takes 0.1 ms. The tail had three causes:

- **Leases.** 98% of distant trades, 15% of explorers' edits and 3% of builders' block edits waited for one. A grant took
  14.5 ms, or 40 at p99, and the fence 6.7 ms more.
- **The gateways' collector,** whose cycles fill 3% of the time. For edits without a lease wait, three gateways had a p99 of
  107, 129 and 149 ms inside cycles, and 49, 67 and 48 outside. On one gateway each, generational Shenandoah had 60 against
  46, and one collector thread without class unloading 51 against 56. ZGC and a 16 GiB heap ran on starved machines and showed
  nothing. On one machine, generational gateways gained nothing: 42, 42 and 602 ms against 39, 39 and 680.
- **Starved machines.** A gateway that lost half a core to steal put trades at 106 ms. In another run, a starved bot machine set every p99.

Variants alternated with the release in slices of 8 s:

| Variant | Effect |
|---|---|
| Staggered ticks | None |
| That, and at most 56 delayed frames per round | Median 1 ms lower |
| That, and batch timers of 1 to 2.5 ms | Timers saved 4.8 ms, the tunnel's round trips grew by 4, and trades got worse: 57 and 95 ms |
| A flush delay of 400 ms, as a bound | Median 2 ms lower |
| No probe, as a bound, since it breaks P5 | Median 4.4 ms lower; 1.4 fewer worker cores |
| Asking for a player's record back at once | Builders' waits fell from 2.8% to 1.2%, but trades' median rose by 3 ms |
| Acquiring own chunks 15 blocks ahead | Explorers' waits fell from 14% to 4.6% |

Cost follows messages: servers exchanged 110,000 a second for 25,000 edits and 9,500 machine steps, of which 29,000 were
probes and 12,000 lease traffic. Workers used 8.7 cores for 0.2 of game logic. A bare relay with the same hops, timers and
fsync had 21 and 36 ms on other machines, and 15 and 26 with fewer messages. So a faster handover must not add messages.

## The benchmark

`HandoverBenchmark SEED ACCEPTANCE_DELAY_MS`, in the simulator's test sources, runs the production classes with 60 workers,
one-way delays of 0.7 to 1.3 ms and fsyncs of 1 ms. About 20,000 edits a second keep the batch timers running, and 400 of
them are distant offers. Callbacks and store reads take no time, and there are no network queues, collectors or machines.
It counts round trips and timers, so its tail is far shorter than a real one. Every figure is seed 1 over 6 simulated
seconds, with about 2,400 trades. Variants that should be equal differ by up to 1 ms at p99, and once by 3 ms.

Each step on top of the previous ones, before explorers were added to the benchmark; p50 and p99 in ms. Messages include players' frames.

| Step | Offer | Acceptance at once | Acceptance after 3 s | Trader's block edit | Messages per edit |
|---|---|---|---|---|---|
| Before (9138216) | 33.3, 49.5 | 33.2, 50.4 | 33.4, 53.6 | 19.2, 38.1 | 6.48 |
| Bursts of requests (2abded5) | 33.3, 46.8 | 33.1, 49.5 | 33.1, 49.0 | 19.3, 38.5 | 6.51 |
| Early probe, direct batch, holder's early close (e797c0b) | 26.9, 37.4 | 27.0, 37.6 | 27.4, 38.8 | 19.2, 29.8 | 6.63 |
| Carried images (cf0cfb1) | 22.0, 32.3 | 22.1, 32.2 | 22.2, 32.1 | 19.1, 29.1 | 6.45 |

An edit that waits for no lease has 18.7 and 24 ms in every row. The final code, with one change removed at a time:

| Removed | Acceptance at once | Explorer: p90, p99 | Messages per edit |
|---|---|---|---|
| Nothing (f953478) | 22.1, 32.3 | 22.7, 26.5 | 6.42 |
| Bursts of requests | 21.6, 31.8 | 22.5, 25.8 | 6.43 |
| The holder's early close | 21.7, 31.9 | 22.6, 26.0 | 6.44 |
| Early probe and direct batch | 27.9, 37.7 | 22.9, 32.8 | 6.31 |
| Carried images | 27.7, 38.0 | 22.8, 28.3 | 6.58 |
| Acquiring ahead | 21.9, 32.0 | 24.9, 28.0 | 6.41 |

**Two changes gain nothing measurable here.** The guess that request timers matter was wrong for this load, whose workers
send few lease batches because it has no machines. The holder's early close rarely applies, since a trader edits twice a
second. Both cost no messages, and stay because the real runs found the holder's last batch in the way of 4% of requests and
had more lease traffic. They were [removed later](batch-timers.md#intervals-that-grew-with-the-cluster).

Shorter holds might have made contended leases move more often for less work. A scratch simulation checked that, with 60
players, 240 edits a second on 30 skewed chunks, 4 workers and random routing:

| One-way delay | Before: p50, p99 | After |
|---|---|---|
| 1 ms | 27, 75 ms | 23, 65 ms |
| 5 ms | 497, 2,260 ms | 261, 1,582 ms |
| 15 ms | Overloaded: 8 s, 22 s | Overloaded: 7 s, 20 s |

## Decisions

**Bursts instead of urgent requests.** A requester cannot know that a lease is contended. Letting four batches leave without
delay needs no such knowledge, and keeps the leader's worst-case packet rate.

**A probe covers what had arrived.** P5 needs a round trip between an edit's arrival and its submission, not after its
execution. A waiting edit's probe goes through the batch timer, so under load it is the open batch's probe and costs nothing.
In return, an edit that arrived before a partition can be saved during it for as long as the session is valid, where that window was one round trip.

**Extra batches have a budget** of half the timed rate. Without it, random routing would make one batch per grant.

**The fence for an image is conditional.** The first plan had the lock service name the previous token, and an ordinary fence
ahead of the batch. That forks the history. A comparison or a chosen branch evicts fences so that workers discard their
copies, but an idle holder does not learn of it. Its image would meet a new entry with an unknown version, which accepts
anything. So the log itself checks that the entry still has the previous token, in a new command. The lock leader's part is
then only a hint, and needs no replicated state. A failed condition refuses one batch, as the idle holder's next edit would have.

**Only player records are carried.** A bulk load fills chunks without a lease or a new version, so no fence could invalidate
a chunk's image. Most edits on a chunk also need its terrain from a store. Records are what trades move.

**A side effect.** The worker recognized a contended record by a revocation that arrived before the edit ran. With images the
edit runs at the grant, and `ContendedPlayerTest` failed: a merchant's record kept moving. The window now lasts until the fence is answered, as before.

**Acquiring ahead** is limited to the worker's own areas. The lock service has no request that takes only a free lease, so the
worker skips hot areas and chunks that it was asked to release; it can take a held chunk once. Acquiring in another worker's
area needs a hint from the gateway, and is not built. Nor are loans.

## Checks

| Rule | Test |
|---|---|
| A probe covers only earlier arrivals | `BrokenRuleTest.detectsProbeBeforeArrival` |
| The fence is conditional | `BrokenRuleTest.detectsUnconditionalTransfer`, `FencingTest.transfer*` |
| A stopped partition and a chosen branch invalidate images | `HandoverTest.imageIsNotUsedWhilePartitionIsStopped`, `choiceOfBranchInvalidatesImage` |
| Only committed images travel* | `HandoverTest.imageOfRefusedBatchIsNotCarried` |
| Batches on one resource keep their order* | `HandoverTest.editStaysBehindUnsubmittedBatchOnSameResource` |
| The holder closes early* | `HandoverTest.holderClosesBatchThatDelaysRelease` |
| Chunks and large records are read; the leader's memory is bounded | `HandoverTest.largeRecordAndChunkAreReadFromStore`, `ImageRelayTest` |
| Acquiring ahead leaves contended chunks* | `LookaheadTest` |

The rules with an asterisk have no seam for a broken assembly. Their tests failed in one run with all four removed from the
source by hand. The checker needed no new invariant.

Seeds: 600 from 71,000,000 and 500 from 72,000,000 with the handover, and 500 from 73,000,000 with acquiring ahead. None
failed, and they carried 183,000 images.

Two real runs on one machine, at load averages of 100 to 200 on 32 cores, held all 14 invariants. Both were invalid for
timing, because the bots lagged. `zombie-writer` failed no edit, and the log refused 3 stale writes. `random-routing` failed 40% of
its edits and so missed its limit, as it did before this change on a starved machine (42%, [fault runs](fault-runs.md)).

## The worker's cycle

Fifteen classes reached each other, counting the new ones, through three references: the lease table prefetched player
tasks, a task held the connection that admits requests to the session, and a task called its queue. `LeasePrefetcher`,
`RequestHandler` and `PlayerTask.Backlog` remove them. A later change moved the waiters from `Lease` to the scheduler, made `RecencyList` generic, and
moved admission and accounting out of `ActionTask`; `jdeps` finds no cycle now. It let machine steps into direct batches under `lease_only`,
where two got one audit number. Simulator seeds found that 10 minutes later; the scripted tests that had been run did not.
