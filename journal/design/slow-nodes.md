# Slow nodes

In release 0.1.0, 60 ms on the log leader's packets gave every edit a median of 150 ms until the fault ended, and 100 ms on one
of 15 worker machines gave a p99 of 340 ms. docs/slow-nodes.md describes the result. Every real run below ran once.

## Who measures

| Option | Verdict |
|---|---|
| Each client times its own requests, and reports them | Not built. It needs a hook in five clients, and a node without work can no longer be measured, so its recovery cannot be seen. |
| Each role detects by itself | Not built. The rules against oscillation would exist five times, and a leader cannot tell its own slowness from its followers'. |
| Every node pings every node | Not built: quadratic. |
| **Lock replicas ping every node** | 24 messages a second per node, about 2,000 of the standard deployment's 110,000. It misses slow paths between other nodes. |

Verdicts are not Raft commands, so no released format changed. Followers run the same judge on the same reports, which carries
the backoff across a change of leader. The first version let a new leader revoke a verdict that it had missed by a round;
`verdictOutlastsChangeOfLockLeader` found that once other changes had shifted the simulated timing.

**Wrong guess: that round trips show a starved process well enough.** Simulated seconds to a verdict, over four seeds:

| Running/stopped, ms | Round trips only | With the loop's lag |
|---|---|---|
| Lock leader, 40/60 | 3.4 to 8.7 | 2.8 to 3.1 |
| Lock leader, 100/50 | 5.6, or none in 15 | 3.0 to 3.2 |
| Log leader, 900/100 | None | 3.4 to 3.6 |
| Log leader, 1000/500 | 6.8 to 7.0 | 5.3 to 7.0 |
| Lock leader, 1000/500; any node, 70/30 or 20/30 | None | None |

A constant delay of 25 to 400 ms takes 2.6 to 3.2 s either way.

## What a slow worker does

A share of 0 would move its areas and leave its leases, so each player record and chunk would still cost one slow handover,
whenever it is next used. Draining and replacing the session frees all leases at once, and reuses the paths of a restart.

## Rules that runs added

| Observation | Rule |
|---|---|
| A gateway with 5,190 of 12,000 players was judged slow. Its evacuation overloaded the others, and the p99 stayed at 3 s. | An overfull gateway is not judged. |
| One of three gateways with 4,263 players had 26 ms against 6.7. Its evacuation took the p99 from 80 ms to 2.6 s. | 40 ms and six times the median for gateways, instead of 20 ms and three times. |
| After a zone's return on one machine, two of four gateways were evacuated together, and the p99 reached 4.5 s. | Each gateway counts as a machine. |
| During a cold start, nodes were judged while their roles' medians were 16 to 41 ms. | No verdict while the role is congested. |
| After four brief verdicts in a cold start, a worker machine with 100 ms got none for 20 s. The cooldown had probably reached 4 minutes; a second, mildly slow machine would explain it too. | The cooldown applies only to slowness that began within 15 s of a verdict, and a much slower node replaces a mild outlier. |

[Later runs](needless-moves.md) added the rules for noise and for starting nodes.

The design asked for a sole outlier. That is the rule for up to nine machines. With more, one in five may be slow, because two
starved machines of 15 would otherwise hold the p99 for good. Replicas may be any minority, since avoiding them moves no load.

## Heartbeats behind appends

With 1 Gbit/s in the simulator, one command of 23 MiB deposed a leader of five. Moving all heartbeats to a second connection
would break the detection of lost appends, which relies on their order. So a heartbeat is repeated there only if the previous
tick's is unanswered, and that answer confirms only the term. The time that the loop spends encoding such a command is not simulated.

## Separate machines

26 machines, 12,000 players, 12 workers on 6 machines, 3 stores, real delays; commit 239ea07. The run is invalid for a generator lag
of 9.6 ms, and its p99 between faults varied from 50 to 320 ms, so the table gives the median too. That was 28 to 46 ms between faults.

| Fault | Verdict after, s | Median until then, ms | p99 until then, ms | p99 of each second from 5 s on, ms |
|---|---|---|---|---|
| Log leader, 60 ms | 2.6 | 151 to 158 | 246 to 427 | 71 to 147; median 87 |
| Worker machine, 100 ms | 2.9 | 34 to 45 | 355 to 607 | 72 to 264; median 107 |
| Lock leader, 60 ms | 3.1 | 31 to 83 | 277 to 800 | 99 to 278; median 136 |
| Store, 200 ms | 2.9 | 29 to 34 | 64 to 163 | 70 to 302; median 136 |

A second run, on starved machines, delayed a gateway by 100 ms. The verdict took 2.9 s, the p99 reached 1.4 s during the move, and
was 63 to 195 ms from 10 s on. Both runs also judged a worker machine and stores that had steal time, at 14 to 39 ms against 4 to 7.

## Tests

| Requirement | Test |
|---|---|
| Slow leader, follower, disk, worker, store; one machine with several roles; the return | `SlowNodeTest.workLeaves*`, `viewsLeaveSlowStore` |
| Slow gateway | `RegionalGatewayTest`, `SlowNodeTest.stallsOfAnyPeriodUpToOneSecondAreJudgedInTime` |
| No reaction to shared slowness, a pause or a slow observer | `sharedSlownessMovesNothing`, `pauseIsNoSlowness`, the `LOCK` cases' count of verdicts |
| No oscillation; never a majority | `SlowNodeJudgeTest`, `leadershipDoesNotOscillateWithIntermittentSlowness` |
| Priority, named target, large append | `SlowReplicaTest`; the first and last fail when their rule is removed |
| Safety under slowness | `SLOW_NETWORK` and `CPU_THROTTLE` in the simulator's seeds |
