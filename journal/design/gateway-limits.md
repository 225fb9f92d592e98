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

On an otherwise idle machine, `town-abuse.yaml` meets the target of 1.25 at 4d21609: the ratios of p99s were 1.056 for the
town, 1.045 for builders and 1.074 for explorers, with all 14 invariants. That was before the two changes below.

Every run on a shared machine, with a load average of 40 to 90 on 32 cores, was invalid through generator lag, and gave
ratios up to 33. `nice` did not help, because each node has its own session, and so its own scheduler autogroup. Flight
recordings of those runs still show what each group costs. The figures are samples of 10 ms, in the 20 s before and after the start.

| Group alone | Event loop | Samples | Largest addition |
|---|---|---|---|
| Repeated logins | Gateway | 420 to 414; 380 to 393 | Encoding the town's snapshots: 18 |
| Unknown fields | Gateway | 430 to 509; 426 to 489 | The same, 21 and 34, because these players are disconnected and log in again |
| Conveyors | The town's worker | 341 to 389 | Machine steps, 37, and quota checks with their rejections, 36 |

Distant explosions were not run alone. No cost grew without bound, so no limit was changed. Two things were:

- **Snapshots.** A login scanned and encoded the changes of 30 busy chunks, about 4 ms on the event loop. New changes are now merged
  into the previous list. With 30 chunks of 3,000 scattered changes and 60 new ones each, a login took 1.8, 1.6 and 2.5 ms of CPU time, from 6.9, 7.1
  and 8.3, in alternate runs. Appending them without merging would be faster, but would repeat blocks within a snapshot, which no client has had to handle.
- **Cold code.** In the first 5 s of the whole abuse, a gateway deoptimized 161 times, the town's worker 68 and the bots 93, against
  at most 22 in the 5 s before. The first disconnects and rejections take branches that the compiler had omitted. That probably explains the
  first seconds' rise on a machine with no spare core for compiling. Abusive bots now have their own process; the servers pay once after each start.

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
