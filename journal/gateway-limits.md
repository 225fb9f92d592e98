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
reconnect discard the work that it has started, so connections younger than 2 s go newest first. At first that held
only within one address: among many addresses, the largest user was the handshake that had progressed furthest.

## The SDK

Pacing alone is not enough, because a stalled link delivers 20 s of paced frames at once. Half of the burst paces, and half
bounds what no pong has confirmed. Replayed moves must be paced too, because a repeated login starts without allowance.
After `RETRY`, walking back would move the view to and fro, so the gateway remembers the position of the first arrival;
that also fixes clients of the first release.

The first release's SDK resends its whole window after each `RETRY`, and so exceeds the request limit with payloads of
1,000 bytes: of 900 edits, 128 were `UNKNOWN` and 367 `NOT_SENT`. Pausing the socket instead would not do, since each late
`RETRY` causes another resend. Holding edits instead of answering `RETRY` would still exceed the limit at 8 KiB. So a
connection with unanswered edits is closed with `UNAVAILABLE`. That SDK then got all 900 outcomes on a running cluster, with 2
reconnections at 1,000 bytes and 5 at 8,192.

A remembered position counts only for a resend with the same contents; otherwise a player could reserve 127 sequence numbers
and later act there. What remains: such an edit saves its position, so a player who logs in elsewhere right after it
is set back by up to 30 s of travel.

## Edits without an outcome at a slow reader

Five runs of the release had 300 to 700 bots, 60 to 90% of them readers that stall for 4 to 10 s, a teleport into the town
and 20 s of overload. All drained within 9 s. Two readings of the gateway's queues, the worker's scheduler and the SDK
found no state that outlasts the 4 s resend, and the release passes the simulated `keepsConnectionOfReaderThatStallsRepeatedly`.
Of 3,680 plain sockets with such stalls none hung, because a step was missing. **A hang in TCP needs all of these:**

1. On loopback, the segment size is half of the largest window: 30 KB for a slow bot's buffer of 32 KiB.
2. Two segments of equal size just above 536 bytes, and then a larger one, make the receiver estimate its overhead from small
   packets. Its window falls to 26-29 KB, even with an empty buffer. This step was missing.
3. The reader stalls. Output merges into one full segment, and the persist timer backs off beyond the SDK's 3 s resend period.
4. The reader resumes. The segment does not fit the window, so the sender waits for the timer, which input restarts.

The socket states were observed with `ss`; the kernel's reasons in 2 and 4 are inferred. Plain sockets with the gateway's
options, on Linux 7.3, stalls of 10, 60 and 110 s, and 8 KB of input every 3 s:

| Segment size | Still stuck after 130 s of reading | Longest drain of the others |
|---|---|---|
| Default | 6 of 9, with 30 KB unsent and a window of 26-30 KB | 6.5 s |
| `TCP_MAXSEG` of 8,960 | 0 of 9 | 13.6 s after the 110 s stall; otherwise 0.1 s |

That matches the report: a client that reads, resends that keep the gateway's idle timeout from firing, a silence timeout of
10 minutes in slow bots, and so exactly 128 pending edits. The hang has still not been caught in a run with bots. The gateway now limits
the segment size. It also closes a connection whose output has not advanced for `idle_timeout`, whatever the reason.

## Bystanders

**The target of 1.25 was missed** in the one run of `town-abuse.yaml`: the ratio of p99s was 18 to 19, and all 14 invariants
held. The run was invalid, with a generator lag of 31 ms on a machine whose load average was about 50 on 32 cores. The p99 of
single seconds was 39-51 ms just before the abuse, 340-520 in its first 3 s, 83-350 for the next 18 s, and 26-49 for 12 s.
It then reached 1,230 while the servers' CPU use fell by more than half, which suggests a stall of the machine. The first rise
starts with the abuse, so it is probably real. The initial bursts are a guess at its cause; no group was run alone.

## Tests

The tests were copied into c33b0fc, without their references to new settings and interfaces, and failed there, except where noted.

| Row | Test |
|---|---|
| A7 | `SdkTest.judgesEachEditWhereItWasMade`, `LimitTest.judgesRetriedEditWhereItFirstArrived`, `player-client.test.ts` |
| A9 | `LimitTest.correctsOrRefusesPositionsOutsideWorldAndKeepsConnection`, `SdkTest.staysConnectedAfterPositionsOutsideWorld` |
| A10 | `SdkTest.submitsBurstWithoutExceedingAnyLimit` and the two after it, `LimitTest.letsClientResumeIfItsResendsExceedRequestLimit` |
| A11 | `SdkTest.getsEveryOutcomeAlthoughOutputOfConnectionStopsForGood`, `WebSocketServerTest.negotiatesSegmentsThatFitSmallReceiveWindow` |
| A12 | `ContainerViewTest.showsNoContentsOlderThanOwnReplies` |
| A24 | `CallbackIsolationTest`, `ClientRuntimeTest.completesEveryEditWhenRuntimeCloses` |
| B2 | `PlayerLimitTest.limits*` |
| B3 | `LimitTest.refusesFrameOfManyUnknownFieldsBeforeAndAfterLogin`, `WebSocketServerTest.refusesMessageThatIsSentInRecordsOfOneByte`. `FrameParserTest` and `UnauthenticatedConnectionsTest` need new classes. |
| C5 | `ClientRuntimeTest.resolvesNameForEachAttemptOutsideEventLoop` cannot run there: a test cannot replace the release's name service |
| C7 | `WebSocketServerTest.echoesLargeFrameOverTls12` and `acceptsQueryString*`, `LimitTest.keepsConnectionWithTransportKeepalivesOnly` |
| C8 | `SdkTest.keepsMessagesWithinDefaultSize`; `joinsFragmentsOfChunksAboveRequestedSize` needs the new field |

Three changed tests had lost inputs, which a review restored.

| Test | Change | Now |
|---|---|---|
| `FuzzTest` | One player per round, so no round met a fuzzed record | Two players again, with 400 ms between rounds for the login rate |
| `LimitTest` | A move outside the world is corrected, but was tested only with `teleport` | `limitsSpeedOfMoveOutsideWorld` |
| `limitsSnapshotsOfPlayerWhoLogsInAgain` | 256 KiB/s instead of 64, at which it fails its lower bound: fetches of abandoned connections use the whole rate | That is the intended charge. `loadsWholeViewAtLowestRateOnceLoginsEnd` has the old input, the upper bound, and a complete view afterwards. |

On a running cluster with a gateway heap of 341 MiB, 6,000 connections without a token each sent 130,000 bytes of an
unfinished message. The gateway's peak resident memory was 292 MiB, from 204, and a new client got the outcomes of 900
`LinkMachine` edits meanwhile. The release's SDK loaded a view of radius 16 and finished 900 small edits. Behind nginx
1.22.1 with its default protocols, `/play?region=eu` logged in and stayed open for 40 s on WebSocket pings alone.
