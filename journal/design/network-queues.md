# Fewer frames while the network has queues

## Problem

With [60,000 players](where-time-goes.md), each gateway's machine had 44,000 packets a second, and a kernel-only round trip of 7.9 ms instead of 2.
The worst p99 was 147 ms. The flush delay stayed at 60 ms, because it followed only the gateway's own queues, whose mean was 2.6 ms, and
[its rate of frames](dense-gateways.md), which was 15,600 against a threshold of 40,000.

Of a gateway's 21,300 packets sent, 15,600 were frames. Of 24,400 received, about as many were their TCP acknowledgements: frames are over 40 ms
apart, so the client's kernel cannot combine two, and a server has no control over that. Views already ride on the frames of results, which are 2.1 of a player's 7.8 frames a second.

## Options

Fixed delays alternated in slices of 5 s for 150 s, with two gateways of 4 cores and 2,400 players each, on 20 machines. The load was 8% of `fivefold.yaml`. All invariants held.
The run is invalid, for a generator lag of 5.3 ms; one gateway's and one bot machine each had 1.2 cores of steal time.

| Near and distant delay, ms | Packets/s of a gateway | Builders' block edit p50; p99, ms | Gateways' cores |
|---|--:|--:|--:|
| 60, 60 | 47,800 | 23.2; 73 | 1.45 |
| 60, 140 | 45,000 | 21.7; 57 | 1.41 |
| 85, 85 | 42,700 | 22.9; 65 | 1.39 |
| 100, 140 | 39,100 | 22.3; 61 | 1.32 |
| **140, 140** | 35,700 | 21.6; 52 | 1.28 |

Delaying only distant changes saves 6%, so the rule delays all. A longer limit than 140 ms would break the 200 ms of visibility. Visibility over all slices had a p99 of 140 ms.

**Wrong guess: 44,000 packets a second are a machine's limit.** The gateway without steal time carried 48,000 with a round trip of 2.2 ms. It had 17 peers, and those of the large run had about 140.
A fixed packet rate is therefore no usable threshold, and the rule needs a measured queue.

| Signal | Result |
|---|---|
| The round trip of a batch of edits | It includes leases and the commit, which fewer frames do not shorten. [Removed earlier](fewer-frames.md#the-signal). |
| Players' receipts | They include each player's own link, and are rare on a link with spare capacity. |
| **The pings that synchronize the deadline clock** | Chosen: 10 a second to each of three workers, and no new message. |

The delay of a path is its round trip above its recent minimum, so a distant site does not count. The best of the three paths counts, so a slow worker does not.
Twice the gateway's own mean delay is subtracted. A ping waits for two event loops, and on one saturated machine they would otherwise look like a network, and lengthen the delay of near changes.
Before that subtraction the signal was 1 to 2 ms on the healthy gateway, and 2 to 9 on the one with steal time; after it, both were about zero.

## The price

While the rule acts, visibility has a p99 of up to 140 ms plus the queue. That is within the promised 200 ms, but above the 100 of `standard.yaml` and `tenfold.yaml`. The rule
makes a deployment with too few gateways degrade better, for example after the loss of a zone. It does not make it pass.

## What was checked

`standard.yaml` passes on one idle machine, with a worst p99 of 29 ms and visibility of 71; the network delay was zero in every sample under load. It was also zero on a machine with a load average of 150.
The gain above is from fixed delays. **The rule itself has not been seen to lower a p99:** the [later runs](where-time-goes.md#60000-players-on-172-machines) had fewer packets, and it acted in under 3% of their samples.

| Behaviour | Test in `DistantChangeTest` |
|---|---|
| All changes wait while all paths have a queue, and not for slow workers | `delaysAllChangesWhileRoundTripsToAllWorkersExceedTheirMinimum` |
| Distance is no queue; a longer route is adopted | `keepsFlushDelaysWithDistantWorkers`, `adoptsLongerRouteToWorkersWithinTenMinutes` |
| The gateway's own stalls are no network queue | `delaysOnlyDistantChangesAndOnlyUnderLoad` |
