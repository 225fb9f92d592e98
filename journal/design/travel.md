# Travel across stalls and logins

## Problem

The speed limit was a token bucket of 3 s in each connection. That was too little for an honest player: moves that a 4 s stall
delayed were cut short, and a resume allowed 3 s of travel although a dead connection takes 6 s to notice. It was also too much
for a dishonest one, who got a full bucket at each gateway.

## Options

| Option | Outcome |
|---|---|
| A bucket of 30 s | Rejected on paper: a player who walks slowly could jump 600 blocks at any time. |
| A signed allowance that the client carries to its next login | Rejected on paper: the client chooses which of its stamps to show, so it can jump from a position of 30 s ago. |
| A time with every saved position | Exact, but adds about 6 bytes to an 84-byte edit in the log, and a field to the hot request. |
| A position save every 32 blocks, whether or not edits save it | By estimate 640 more writes a second under the standard load. |
| **A travel origin, written only at logins, logouts and the existing position saves** | Chosen. No edit pays for it. |

The origin is a position and the earliest time at which the player could have been there. A login gets the time since then, less the
straight distance from the origin to the saved position, and at most 30 s. The login itself writes a new origin, so older unused time is
lost. This bounds displacement and not path length: a player who runs in a circle has unused time at the next login. That gains
nothing over standing still.

Within a connection, a pause between moves raises the bucket's capacity for 3 s. Ending the credit at the
first accepted move would refuse the rest of the same backlog. Two stalls with a single move between them still lose the first
one's credit.

The delayed welcome of repeated logins is gone. `LimitTest.limitsSpeedAcrossRepeatedLogins` had relied on that delay to stay under the
login rate, so it now skips refused logins; its bound is the same.

## Dead and superseded connections

A stalled connection should survive 30 s, and a dead player should vanish within 10. So silence first hides the player, and only later
closes the connection. A WebSocket ping after 5 s keeps quiet clients of protocol version 1 visible.

A connection with `omit_views` had dropped its subscription to the player record, which is how a later login is noticed. Polling the record, and
telling all gateways of each login, both cost more than the deltas. It now drops the subscription only while it sends ten edits a second,
when a worker's reply reports the login anyway.

| Row | Test |
|---|---|
| F3 | `TravelTest` |
| F6 | `SdkTest.resumesWithPendingEditOnceExpiredTokenIsReplaced` |
| F9 | `PresenceTest.hidesPlayerWithinTenSecondsOfSilenceUntilNextFrame`, `LoginTest.supersedesClientWithOmittedViewsFromAnotherGateway` |
| F10 | `TravelTest.savesPositionOfWalkingPlayerWithTeleportPermission` |
