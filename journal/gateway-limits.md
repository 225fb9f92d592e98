# Limits that belong to the player

## Problem

Every rate limit lived in a connection, so a login reset it. Parsing kept unknown fields and ran on the event loop, also
before the login. The SDK knew no limit but the window, and resent edits from wherever the player had got to.

## Where the state lives

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Balances and a timestamp in the player record | A format change, and a wrong wall clock locks players out |
| Gateways announce logins to each other | Every gateway holds every player, and a message can lose the race with the next login |
| The worker that has the record | The record moves with the player, who can choose the worker |
| **Each gateway charges the advance of the epoch and the sequence number** | Chosen: both are durable counters already |

The price is one burst per gateway in 10 minutes. No record counts requests, snapshots or the extra cost of edits. The first
two refill by 1/(n+1) after n logins elsewhere. Extra cost is charged only where it arose, so a player who rotates among
gateways gets it once per gateway; a counter in the record would close that.

A first version had one bucket for attempts and one for logins, of the same size. A login after `retry_after_millis` was
then refused by the other bucket. Attempts now get twice the rate.

A rate limit per source address was rejected: behind a proxy, one attacker would lock out everybody. Addresses instead
share memory and verification, which matters only when those run out. Closing the oldest handshake first would let a mass
reconnect discard the work that it has started, so connections younger than 2 s go newest first.

## The SDK

Pacing alone is not enough, because a stalled link delivers 20 s of paced frames at once. Half of the burst paces, and half
bounds what no pong has confirmed. Replayed moves must be paced too, because a repeated login starts without allowance.
After `RETRY`, walking back would move the view to and fro, so the gateway remembers the position of the first arrival;
that also fixes clients of the first release.

## Edits without an outcome at a slow reader

**Not reproduced, and the cause is not proven.** Five runs of the release had 300 to 700 bots, 60 to 90% of them readers
that stall for 4 to 10 s, a teleport into the town and 20 s of overload. All drained within 9 s. Reading the gateway's
queue and the worker's scheduler found no state that outlasts the 4 s resend.

One thing sets slow bots apart: their silence timeout is 10 minutes. If a connection's output stops, their resends keep the
gateway's idle timeout from firing, and exactly 128 edits stay pending. The runs did show TCP's zero-window probes backed
off five times, with a window near one segment. The guess was that each resend restarts that timer. Of 3,680 plain sockets
with such stalls, the worst needed 5.2 s to drain and none hung, so that guess is unconfirmed. The gateway now closes a
connection whose output has not advanced for `idle_timeout`, whatever the reason, and the client resumes elsewhere.

## Bystanders

**The target of 1.25 was missed** in the one run of `town-abuse.yaml`: the ratio of p99s was 18 to 19, and all 14 invariants
held. The run was invalid, with a generator lag of 31 ms on a machine whose load average was about 50 on 32 cores. The p99 of
single seconds was 39-51 ms just before the abuse, 340-520 in its first 3 s, 83-350 for the next 18 s, and 26-49 for 12 s.
It then reached 1,230 while the servers' CPU use fell by more than half, which suggests a stall of the machine. The first rise
starts with the abuse, so it is probably real. The initial bursts are a guess at its cause; no group was run alone.

## Tests

| Row | Test |
|---|---|
| A7 | `SdkTest.judgesEachEditWhereItWasMade`, `LimitTest.judgesRetriedEditWhereItFirstArrived`, `player-client.test.ts` |
| A9 | `LimitTest.correctsOrRefusesPositionsOutsideWorldAndKeepsConnection`, `SdkTest.staysConnectedAfterPositionsOutsideWorld` |
| A10 | `SdkTest.submitsBurstWithoutExceedingAnyLimit`, and the three tests after it |
| A11 | `SdkTest.getsEveryOutcomeAlthoughOutputOfConnectionStopsForGood` |
| A12 | `ContainerViewTest.showsNoContentsOlderThanOwnReplies` |
| A24 | `CallbackIsolationTest`, `ClientRuntimeTest.completesEveryEditWhenRuntimeCloses` |
| B2 | `PlayerLimitTest` |
| B3 | `FrameParserTest`, `UnauthenticatedConnectionsTest` |
| C5 | `ClientRuntimeTest.resolvesNameForEachAttemptOutsideEventLoop` |
| C7 | `WebSocketServerTest`, `LimitTest.keepsConnectionWithTransportKeepalivesOnly` |
| C8 | `SdkTest.keepsMessagesWithinDefaultSize`, `SdkTest.joinsFragmentsOfChunksAboveRequestedSize` |

On a running cluster with a gateway heap of 341 MiB, 6,000 connections without a token each sent 130,000 bytes of an
unfinished message. The gateway's peak resident memory was 292 MiB, from 204, and a new client got the outcomes of 900
`LinkMachine` edits meanwhile. The release's SDK loaded a view of radius 16 and finished 900 small edits. Behind nginx
1.22.1 with its default protocols, `/play?region=eu` logged in and stayed open for 40 s on WebSocket pings alone.
