# Credits

Release 0.3.0 refused nothing. In `scenarios/overload.yaml`, its goodput at the peak was 8% of that in the capacity phase, 97% of the players
starved, and a fifth of the edits still failed after the overload. This entry describes the first rule, which had four states and followed queueing delays.
[A window by round trip](credit-window.md) has replaced it; the run queue and the protocol remain.

## Real runs

Each is one run. The first three ran at the same time on one 32-core machine, which halved their capacity to about 15,000 edits/s, so even the
capacity phase was an overload. They had the first version of the credits, without the corrections below.

| Version | Goodput in the measured phases, edits/s | Goodput ratio at the peak | Starved players at the peak | p99 to an outcome | Failed after the first overload |
|---|---|---|---|---|---|
| 0.3.0 | 1,701 | 0.08 | 97% | Over 10 s | 20% |
| The new run queue and input queue, without credits | 1,033 | 0 | 100% | Over 10 s | 25% |
| With credits | 22,114 | 1.01 | 0 | 3.2 to 4.9 s | 0.15% |

So the scheduling changes gain no goodput by themselves. The input queue, the timing of receipts and the output's equal share were not measured apart.

The next two ran alone, with four server cores. Other tenants of the host delayed the processors by 128 s in 501 s, and by 16 s in 386 s. All invariants held, and no node was judged slow.

| Version | Goodput ratio: double, peak, with a crash | The town's, at the peak | p99 to an outcome | p99 after the two overloads | Failed at capacity |
|---|---|---|---|---|---|
| 6d738e2b, which passed every simulated case | 0.47, 0.42, 0.41 | 0.16 | 6.4 to 8.6 s | 479 to 1,146 ms | 0.6% |
| With heavy players throttled by their latency | 1.11, 1.37, 0.82 | 0.72 | 2.4 to 3.4 s | 206 to 357 ms | 0.02% |
| The scenario's limit | 1, 1, 0.6 | 0.6 | 2 s | 200 ms | 0 |

**One signal was not enough.** In the first of these, edits spent 0.6 to 1.2 s between the gateway's loop and their reply, while the queueing delays were mostly below 100 ms.
The likely reason is that on shared cores the backlog moves among the gateway, the worker and the leases, and each queue empties now and then. The simulator gives each node its own CPU,
and did not show this. So a heavy player's own latency drives the window, and the signal only shows that the cause is no slow disk. With a threshold of 20 edits instead of 32,
the burst after a gateway's pause made ordinary players heavy, and 6 of their edits were refused. The change also gave the simulated cases 800, 0.81, 3.2 s and 1,213, 0.69, 2.7 s.

The scenario still fails its last three columns, and some edit took over 10 s. The tail was not traced. The suspects are each overload's first 1.5 s, and players who leave the refusing state
and must pass through that time again. `town-overload.yaml` passed at 6d738e2b, with a rate ratio of 1.07 and a p99 of 37 ms for other players.

The last run of this rule, on the idle 32-core machine, had goodput ratios of 1.71, 1.94 and 1.20, no starved player, and no failure at capacity or afterwards. It missed the p99 to an outcome (up to 2.9 s),
the slowest outcome (over 10 s) and the p99 after the crash (280 to 300 ms). Release 0.3.0 had 0.55, 0.13 and 0.16 there, with 52% starved.

## What the first design got wrong

| Proposal | Problem | Instead |
|---|---|---|
| The SDK refuses an edit after 1 s without a credit | In a standing queue every saved edit would have waited that second, so none would count as goodput. | 300 ms, but only after 1.5 s of throttling. The gateway sends the value. |
| A timer in the SDK refuses | It cannot tell overload from a failover. | Only an arriving credit refuses. |
| A budget for each gateway and worker, divided by the active players | It needs a count of those players, and agreement among gateways. | A window per player. A player meets only the delays of its own gateway and worker, so a town limits nobody else. |
| Older clients get `RETRY` | They resend up to 128 edits every 160-320 ms, and the gateway hashes each. A numbered edit must run anyway. | The gateway holds them. |
| A rate instead of a window | It does not slow down by itself when the capacity falls. | Not built |
| The minimum wait of a worker's edits | Fair queueing always serves someone at once, so that minimum hides a backlog. | The minimum over time of the recent maximum, limited to the time of continuous work. |

## Steps in the simulator

`CpuOverloadTest` offers 4,000 edits/s to slow workers or gateways, whose capacity phase has 721. Each row adds one change.

| Change | Workers: goodput, lowest share, slowest outcome | Gateways |
|---|---|---|
| An edit returns at least half a credit; only replies change the window | 246, 0.03, 8.2 s | 504, 0.27, 10.2 s |
| A long delay returns less; the gateway schedules its probes ahead | 650, 0.34, 7.6 s | 1,244, 0.42, 5.5 s |
| The cap starts at an admission, and throttling only when a player reaches it | 745, 0.64, 4.5 s | 1,312, 0.60, 3.8 s |
| Earned credits do not offset the longest delays | 785, 0.76, 4.4 s | 1,189, 0.57, 3.9 s |
| No deficit in the run queue | 767, 0.79, 3.6 s | The same |
| A class for edits above 5 per second | 780, 0.67, 3.2 s | 1,133, 0.69, 3.6 s |

- **Replies come too late.** They wait in the growing queue, so players had sent 40 edits each before the first limit arrived.
- **A probe that waits for its predecessor** measures a queue that grows fourfold ever more rarely: at 20, 80, 320 and 1,280 ms.
- **A failover's backlog looks like overload.** With throttling from the first delay, a pause of 4 s refused 15 edits. What differs is that no
  player's backlog grows, hence the constant cap.
- **Deficit round-robin starved light players.** A throttled player has one edit in flight, so its queue empties and its deficit is forgotten. A player with two
  queued edits paid 30 rounds for the first, and waited 5 s beside a town that waited 2. On real cores, one preemption would cause such a deficit.
  Turns of equal time without a deficit gave 1.1 s. Expensive edits have their own class and budget instead.
- **Players on a town's worker** still lost 36 edits of 1,779. A town with one edit in flight per player looks sparse to a worker, so the gateway classifies edits by rate.
  With a town of 20 players they then lost none, and waited at most 93, 234 and 429 ms for weights of 4, 5 and 8 on the further edits. But under general overload the slowest outcome
  took 5.0, 4.9 and 3.2 s, so the weight is 8. A heavy player has since lost the first class altogether.
- **A reconnection released a whole backlog.** After a gateway's crash under overload, the slowest outcome took 10.2 s. A cap at the login gives 4.3 s.
- **Credits hid the shared backlog** from the planner and from the verdicts on slow nodes, which required half a second of queued work. Load reports now carry the signal.

## What was to be deleted

| Mechanism | Result |
|---|---|
| The half-queue rule, the priorities of hot areas, the boosted slices | Deleted. They are the likely cause of [hang-24](../bugs/hang-24.md). |
| `LargeEditLimiter`'s tick counter | Replaced by the time for which large edits have been queued. Shedding stays, for administrators, older clients and the first seconds. |
| `RequestQueue`'s window probing | Kept. It handles a queue that a *failure* has filled, where the signal is zero by design. Without probing, a backlog stayed at the gateway (`RoutingTest`). With one jump to the full window, resends rose to 2,932 for 2,240 edits (`SharedStallTest`). |
| `FlushDelay`'s detector | Kept. Its round trips also show a saturated network, which no local queue does. |

The servers therefore have more lines and constants than before, not fewer.
