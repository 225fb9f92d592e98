# A credit window by round trip

The [first credits](credits.md) kept goodput, but `overload.yaml` failed its limits on latency. [docs/overload.md](../../docs/overload.md) describes the rule that replaced them.

## Where the slow edits waited

The runs of this section and the next are a shortened copy of the scenario: 124 s, 0.62 times the rates, four server cores and four for the bots, on a shared Xeon host.
Each is one run, and that host's capacity varied about twofold. The bots' traces were grouped by second.

In the slowest 1%, up to 7.2 s were in `player_link`, while the worker's queue held 0.1 to 0.8 s, and leases, probe and log 30 ms together. For ten seconds, half of the edits took
over 1 s, and only 1 to 12% were refused. So the queue was between the SDK and the gateway's loop, and the signal did not show it. The likely reason is that a starved I/O thread
alternates long passes of reads and of writes, so that the minimum of each measured queue is zero. That was not confirmed. Any signal that lists queues can miss one, so the new rule lists none.

After the crash, the slowest 1% also waited 4 s in `worker_link`, behind their own players' earlier edits.

## The rule

`window = rate * 250 ms + spare`, as in FAST TCP, where the rate is that of the player's replies. A player who uses the window has `window = rate * round trip`, and so
`rate = spare / (round trip - 250 ms)`. No delay is measured, and each player keeps only the spare edits in queues. It is always on, so a sudden overload needs no feedback to be bounded.

Only the refusals need a decision. The SDK reports each edit's wait, because the gateway cannot see that backlog. It counts that wait only up to its newest edit,
or a single burst of 100 edits would be refused in an idle cluster with commits of 60 ms.

| Version | p99 to an outcome, by second of overload | Slowest outcome |
|---|---|---|
| The first credits | 0.8 to 4.1 s | 8.3 s |
| The window, with 8 spare credits; refusals end after 1 s without a wait | 1.0 to 3.0 s | 5.0 s |
| 6 spare credits; refusals end after 2.5 s; the window at most doubles; any outage excuses the whole wait | Over 10 s | Over 10 s |
| An outage excuses only its own step; a refusing player's edits are bulk | 0.7 to 2.0 s | 3.8 s |
| A burst is excused, and the wait may grow by 600 ms instead of 500; a third less capacity | 0.8 to 3.5 s | 5.2 s |
| The final rule: excuses shrink, and the wait counts only up to the newest edit | 0.8 to 2.7 s | 4.0 s |

Other work on batching and frames entered between the rows. The changes within a row were not measured apart on real processes.

## What failed

- **A rate that decays over 250 ms.** Replies arrive in bunches. Just after one, that rate is the whole window, which thus grew in every round, whatever the round trip. The lowest share
  behind slow gateways was 0.31 in the simulator. With a rate per round trip it was 0.80.
- **No bound on a round's gain.** A lull drains a backlog fast, and the window then admitted several seconds of work. With the bound, and without excuses for gaps below 1 s, the simulated onset fell from 2.1 to 1.7 s.
- **Excusing the whole wait after a gap of 1 s,** or while no slow reply was recent. On a slow gateway every round trip was such a gap, so the excuse followed the wait, and a third of the edits timed out.
  The simulator did not show this. `EditCreditsTest.refusesWhenEveryRoundTripIsAsLongAsOutage` covers it.
- **An excuse that never ends.** In the fifth row above, some players kept waits of 2 to 4 s for 20 s, presumably just below their excuse for one stall. It now shrinks by a quarter of the elapsed time.
- **Classifying edits by their rate at the gateway.** That is only the player's share. In a simulated market, 24 of 28 customers stayed below 5 per second and so shared the class of ordinary players,
  who waited up to 1.1 s, while the others got half of the worker. With all refusing players in the bulk class, bystanders waited 90 ms, and the lowest share rose from 0.51 to 0.98.
  Letting bulk edits resume in their own class after a lease wait changed nothing.
- **Recognizing bursts at the gateway,** by submissions within 100 ms. That delayed the simulated onset's refusals by a round trip, to outcomes of 2.3 to 2.6 s, and took a reconnection's backlog for a burst.
- **A gateway's pause** left no trace in its edits' latency, so 30 of 4,912 were refused afterwards. `LoadMonitor`'s peak delay now excuses it.

Not built: the whole rule in the SDKs, which see the true round trip. Older clients need it at the gateway anyway, and a released SDK's policy cannot be corrected.

## Simulator

`CpuOverloadTest`: goodput, lowest share and slowest outcome at 4,000 edits/s, before bursts were excused and the allowed growth rose from 500 to 600 ms.

| Bottleneck | First credits | This rule |
|---|---|---|
| Workers | 800, 0.81, 3.2 s | 839, 0.86, 2.0 s |
| Gateways | 1,213, 0.69, 2.7 s | 1,611, 0.79, 1.2 s |
| The commit log's CPU | Not run | 2,019, 0.76, 1.6 s |

With the log twice as slow again, an earlier version had outcomes of 10 s. One batch then blocks the leader for longer than an election timeout; this was not traced.

## The full scenario

Two runs shared the 32-core machine, with 0.5 cores of steal time. They refused 41% and 47% at capacity, their slowest outcomes took 5.5 and 6.8 s, and the p99 after an overload was 223 to 887 ms. The p99 to an outcome fell from 2.9 to 1.1 s. Their goodput ratios of 2.4 to 3.7 mean little,
because the capacity phase was itself an overload, as in the earlier simultaneous runs. One of the two logs has a line about a slow node, which was not examined.

**Too many refusals near the capacity.** One run saved 16,000 of 30,000 edits/s, and two seconds later 33,000 of 60,000. The shortened runs refused 0.1 to 7% at capacity, against 0.04% with the first credits.
The likely cause is that the SDK drops every edit that is older than 300 ms, even if the arriving credit could carry it. With a gap of 450 ms between replies that loses a third of any load. See the later corrections.

## Costs

A burst needs several round trips, and a far client or a slow log limits a heavy player although nothing is saturated. Each reply carries a credit of about 6 bytes.

## What remains of the older heuristics

| Mechanism | Result |
|---|---|
| The states of credits, heavy players, the cap at a login | Deleted |
| The time for which large edits have been queued | Replaced by the trend of their age; see [hang-30](../bugs/hang-30.md) |
| `RequestQueue`'s window probing | Kept, for the reasons in [credits](credits.md). Administrators have no credits. |
| Shedding players from a congested gateway | Kept. It moves players to a gateway with spare capacity, which credits cannot do. |

## Later corrections

| Change | Result |
|---|---|
| The SDKs drop only the old edits that the arriving credit cannot carry | One valid run of `overload.yaml`, alone on the machine, at 3efb5c2d: 0.03% refused at capacity, and the limits on outcomes hold. The change was not measured apart from the run's being alone. |
| A gap of 550 ms counts as an outage, instead of 1 s | Refusals start at a growth of 600 ms, so an outage of 900 ms refused edits on an idle cluster. `ShortOutageTest` now has no refusal from 500 to 3,000 ms. A run of `overload.yaml` at f0180737 missed the same limits as the one above, with 0.17% refused at capacity. Refusals after a zone's power loss remain (hang-34). |
