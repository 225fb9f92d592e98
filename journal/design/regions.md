# Regions

## Problem

Areas hashed to workers and players picked any gateway, so every gateway talked to every worker and to every other gateway.
Under the standard load a gateway's message to a worker held 1.5 edits, and at 120,000 players nothing batched.
[docs/regions.md](../../docs/regions.md) has the rules that came out of this.

## Decisions

The alternatives were rejected by reasoning and were not built.

- **A few ranges per worker, not one.** With one range each, relieving one worker shifts every cut between it and the spare
  capacity, and each shifted lease is a handover. Moving only the excess moves under 5% of the areas when a 61st worker joins.
- **Failover needs no plan.** A region is 32 hashed pieces, and a piece whose home is absent goes to a substitute by rendezvous
  hashing. The same pieces give a restarted worker its region gradually.
- **Gateways divide the order (worker, slot), not the curve.** A gateway then has whole workers, however scattered their
  ranges are. The key uses the home, not the current owner, so a worker's failure moves no player.
- **The lock leader plans gateways too.** The exchange of load reports between all pairs of gateways is gone. A report has at
  most 256 quantiles, so the planner's work does not grow with the players.
- **The client names the address that it dialed.** That is the negotiation, and it keeps internal addresses from players behind
  a load balancer without a setting.
- **A move is two logins on one socket.** The first only subscribes. The second is an ordinary reconnection, so epochs, cursors
  and resends have no new case. A failed first step leaves the old connection in use.
- **Bursts are withheld, not transferred.** The player record has the time of the last login or saved position, and a gateway
  that takes a player over grants little more than a sixteenth of the edit burst. Sending balances between gateways would be
  exact, but would put a possibly dead or starved gateway on the path of a login. The price is that an honest player lacks the
  full burst for 2.4 s after a move. One who rotates still gains 16 edits and a quarter of the other bursts per gateway.

## Messages

Production servers and SDK clients in the simulator, on a 6325 x 6325 world: homes of four players, 2 block edits/s each, a
view radius of 0, logins within 10 s, no town and no trades. Each row is one run of 2 simulated seconds, from a temporary driver. Both variants
have regional workers; they differ only in whether clients follow redirects.

| Gateways, workers, players | Redirects | Gateway to worker, per edit | Worker to gateway | Presence between gateways | Stores to gateways | p50, p99, ms |
|---|---|---|---|---|---|---|
| 4, 60, 12,000 | No | 0.83 | 0.71 | 96/s, 391 KB/s | 2.2 MB/s | 18.3, 23.9 |
| | Yes | 0.34 | 0.34 | None | 1.4 MB/s | 16.5, 21.3 |
| 40, 240, 30,000 | No | 1.00 | 0.91 | 12,480/s, 1.7 MB/s | 7.9 MB/s | 30.0, 45.8 |
| | Yes | 0.15 | 0.15 | 5/s | 3.8 MB/s | 27.9, 43.0 |

With redirects, each link carries one message per batch of its worker. Probes and commits, which are per batch, do not change.
The 40 gateways had 656 to 832 players. The median at 240 workers is mostly their batch interval of 30 ms.

## Separate machines

`standard.yaml` on 640 x 640 chunks, 60 workers and 4 gateways on 40 machines, 45 s of warm-up and 60 s measured. Each row is
one run. Other changes landed between the runs, and the machines are noisy, so only the large differences mean anything.

| Build | p99; worst class, ms | Gateway to worker; back, per edit | Players per gateway |
|---|---|---|---|
| Before regions, two runs | Not comparable | 0.47-0.48; 0.36-0.39 | Equal |
| 6902fee8, the first version | 3,000; 3,818 | Not comparable | 1 to 5,200 |
| 27a0e047, a cap by share | 171; 201 | 0.47; 0.37 | 1 to 8,016 |
| A cap by the mean (edfd6a22 before the shedding by elapsed time) | 87; 153 | 0.36; 0.29 | 2,591 to 3,437 after the logins |

The release has a p99 of 90 to 140 ms on these machines. One message per batch would be about 0.25 per edit; the rest is
presumably players who were not yet at home, which was not counted.

## What failed

- **Regions alone overloaded gateways.** These machines saturate at about 3,500 players. The first version sent every player to
  its region's gateway, whatever that had already. The fullest was judged slow and emptied onto the others, which then shed.
  Neither the planner's model nor a local run of 1,280 players had shown it, because no gateway saturated in them.
- **A cap in proportion to the shares was no cap.** During the logins, cold gateways were congested with 20 players, lost share,
  and so raised the others' caps. The cap now follows the plain mean, and a gateway with few players keeps its share.
- **A verdict of slowness is not enough to empty a gateway.** One with 4,263 players had 26 ms against the others' 6.7, and
  emptying it raised the p99 from 80 ms to 2.6 s. A starved one had 75 against 1.1. The factor of 8 lies between those.
- **Workers' regions never settled.** The balancer went on until a step moved nothing. Real load is noisier than the model's
  Poisson traffic, so some region of 60 moved every 1.5 s, and its players with it. An episode now ends once its budget
  suffices, and the tolerance is 40% instead of 20%. The next run had two steps in its measured minute.
- **A starved gateway shed by the review,** and its reviews were late: with a backlog of seconds, edits sent 10 s after the
  fault still waited 743 ms. It now sheds by elapsed time. That was checked only in the simulator.
- **A gateway took a log outage for the failure of its workers,** because they are a minority of all workers. It now compares
  with the workers that it uses, if they answer.

## Still growing with the square of the cluster

Partitions hash to stores, so every gateway and worker talks to every store. Every gateway keeps an idle connection to every
worker, and every change of a group goes to every worker.

## Tests

| Requirement | Test |
|---|---|
| Contiguous, balanced and stable regions; failover; tiny worlds | `AreaCurveTest`, `WorkerRegionsTest` |
| Stored state of earlier releases | `LockStateTest`, `WorkerRegionsTest`, `ReleasedVerdictsTest`, `ReleasedWorldIT` |
| Balance, crowds, filling and shedding of gateways | `GatewayPlannerTest` |
| Negotiation, hysteresis, standby, version 1 clients | `RedirectTest` |
| Moves under edits, with the checker; a starved gateway | `RegionalGatewayTest`; three quarters of the clients of every random seed |
| No burst per gateway | `PlayerLimitTest` |
| Learning the gateways; the TypeScript client | `GatewayListTest`, `GatewayAddressesTest`, `redirects.test.ts` |
