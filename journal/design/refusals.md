# When credits refuse

The [window by round trip](credit-window.md) had three faults of one kind: it limited or refused edits although no queue stood.

| Fault | Cause |
|---|---|
| hang-35: 24 edits/s over a link of 500 ms to an idle cluster | The round trip included the player's link. |
| hang-34: refusals after a zone's power loss, at a third of the capacity | A growth of 600 ms is two edits of a player who makes three a second, which is noise. |
| hang-29: refusals at the capacity | The same, and any reply of over 50 ms counted as a queue. |

## The link

| Option | Result |
|---|---|
| The lowest round trip of receipts | Not built. Only connections with views have receipts, and a minimum does not follow a longer route. |
| Credits for the link at the rate limit | Not built. Under overload, 50 edits would wait at the gateway, where none can be refused. |
| The client reports its last round trip (chosen) | `DistantPlayerTest` saves 50 edits/s over 1 s, and 90 over 300 ms. It costs 2 or 3 bytes per edit. |

What the gateway has not measured of that round trip is the link, except that a starved gateway also hides queues in its sockets. It therefore subtracts four times its peak delay.
The link's credits apply only at the client, so a false report gains no share of a worker.

## The start of refusals

Refused edits in the simulator, in three seeds. 120 players share three slow workers, which save about 850 edits/s. A third of the nodes lose power, or the log pauses for 3 s.
All rows have the earlier reconnection below, and each adds to the previous one unless stated.

| Rule | Zone, 360 edits/s | Zone, 500 edits/s | Pause, 750 edits/s |
|---|---|---|---|
| Growth of 700 ms outside gaps, while the waits of most of the gateway's players rise | 31, 75, 24 | 183, 288, 335 | 298, 291, 192 |
| The first wait of a backlog is no growth; the majority covers 3 s instead of 1 | 0, 0, 4 | 0, 25, 327 | 7, 88, 46 |
| The wait may also double | 0, 0, 4 | 0, 18, 293 | 7, 64, 46 |
| Instead, the growth must be 10 edits | 0, 0, 0 | 0, 0, 85 | 0, 63, 11 |
| Without the majority | 0, 0, 0 | 0, 0, 85 | 153, 50, 74 |
| 12 edits, and 1.3 s with the time in the cluster (chosen) | 0, 0, 0 | 0, 0, 54 | 41, 13, 19 |

In the third seed at 500 edits/s some players saved nothing within 1 s throughout, so a remaining worker was presumably overloaded.

**Wrong guess: that one player's trend is too noisy, so that the gateway must aggregate them.** The aggregate helped only at 88% of the capacity. The noise came from measuring growth in time instead of in edits.

**Wrong guess: that an outage shows as a gap between dispatches.** After a reconnection, the numbered edits are resent with their old backlog of zero, and the step arrives with the first new number, without a gap.

The excused wait, its decay, and the count of replies since a slow one are gone. The cost is a later start for slow players: at 1,200 edits/s, or 10 per player, the slowest outcome took 3.3 s, against 2.4 to 2.8 with the first row.
A backlog that stays level is no longer refused.

## A dead gateway

| Option | Result |
|---|---|
| A third of the silence timeout while edits await replies | A stall of the player's own link for 3 s then ends the connection, and 30 chunks were sent again (`LinkPacingTest`). Rejected. |
| After that time, connect to another gateway, and leave only if it answers first (chosen) | The slowest edit after a zone's power loss takes 2.8 to 3.2 s in the simulator. A client that knows one address still waits 6 s. |
| The same, only if the connection's last edit was answered within 300 ms (since 0.5.0) | The previous row has a positive feedback. With 60,000 players and saturated bots, a cold start had about 600 extra logins a second for 50 s, presumably of clients that took an overload for a failure. A power loss follows prompt replies, and an overload slow ones. That run was not repeated. |
