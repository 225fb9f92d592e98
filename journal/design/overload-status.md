# Showing overload to operators

## Problem

The [login queue](login-queue.md) and [credits](../../docs/overload.md) degrade the service by themselves. `cluster status` still said only
`Edits: being saved`, and the runbook left it to the operator to find the saturated role from processor metrics.

## Design

Each gateway derives its step and the bottleneck from windows of 2 s (`DegradationMonitor`). The status, the console and the alerts only
aggregate that, so they cannot disagree. Nothing in the cluster reacts to it.

| Result | Condition in the window |
|---|---|
| Edits are refused | An edit completed for a player in the state *refusing*. No server sees the SDK's refusal itself. |
| Logins are queued | The login queue was empty at none of 20 samples |
| `gateway` or `worker` | The longer of two mean waits, if it is at least 10 ms: for the gateway's loop and transport, and of edits at workers |
| `area` | Refused players' workers have a standing queue, and the median worker has none |

## Options

None of these was built; each was rejected by reasoning.

- **A warning.** `NodeWarning` would fire for it, and JSON clients would have to parse a sentence.
- **Processor time by role.** A node's limit is its event loop, not its process, and the status would need two scrapes.
- **The standing queue alone.** Logins are queued from a median delay of 20 ms, when queues still empty several times a second.

## Simulated results

`DegradationStatusTest` has all rows but the last. One role's processors are 40 times slower.

| Slow role | Load | Both gateways report |
|---|---|---|
| Gateway or worker | 120 players; 400, 4,000 and then 200 edits/s | Nothing; refusals and that role; nothing |
| Worker | One town at 1,000 edits/s | Refusals, `area` |
| Worker | 420 players at 750 edits/s, and 10 logins | Queued logins, `worker` |
| Worker | The same at 600 edits/s; not in the test | Queued logins, and no bottleneck |

**Wrong guess: that a slow gateway has a wide range of loads that queue logins and refuse nothing.** With 420 players, none of twelve
combinations of 250 to 1,550 edits/s and a slowdown of 20 or 40 had it.

## Real processes

One run had 14 nodes on two cores of a busy machine, and 330 players who offered about 28,000 edits/s for 30 s. `cluster status` was polled every 5 s.
It reported queued logins and `gateway` once during the logins, refusals at each poll of the peak, and nothing from about 10 s after it. The bottleneck was
`worker` in six polls and `gateway` in the last; all roles shared the saturated cores, so this run cannot confirm either.

## Limits

- At 650 edits/s, a slow gateway reported refusals although no edit had yet failed: a player was *refusing*, but none had a waiting edit.
- At 250 and 430 edits/s, slow gateways reported nothing while edits took up to 3.2 s and none failed. The cause was not examined. Only `EditsSlow` covers that.
- A worker's wait includes leases, so contention or a failover during a login queue reads as `worker`. Slow stores can too.
- A slow commit log names no role.
