# The login queue

Nothing refused excess players. In `launch.yaml`, 18,000 arrive in 2 s at four cores that serve 2,000. [The manual](../../docs/login-queue.md) has the result.

## The signal

The plan was to use the [standing queue](../../docs/overload.md), from half of its 100 ms target. A trace refuted that. On contended cores it read 0 to 5 ms
in most seconds in which the gateway's own p99 was 100 to 330 ms: processes waited for a core, yet every queue emptied within 100 ms. It also comes too late, because an
admission cannot be taken back.

The median time to an outcome covers all servers and the scheduler, and rose steadily with the players. The p99 was 3 to 6 times it. A higher percentile would let one crowded
town close the world. Twice the lowest time is subtracted, so that slow disks do not look like load.

A limit on logins in progress alone overshot in simulation: with free logins and a capacity of 1,500, it admitted 1,859. With a limit on the rate too, it stays below the capacity.

## Measurements

Four runs of `launch.yaml` at once on an idle 32-core machine, each with 4 cores for servers and 4 for bots. That is too few for the bots: all runs were invalid for generator lag,
and the figures include it. One run each, before positions became urgent frames, and with only the lowest time subtracted.

| Variant | Worst p99 in `launch`, `full`, ms | `view_load` p99, s | Online in `full` | Failed in `recovered` |
|---|---|---|---|---|
| 40 ms | 1,091, 386 | 6.7 | 4,868 | 21% |
| 40 ms, without nearest chunks first | 1,558, 272 | 8.6 | 4,713 | 25% |
| 40 ms, handshakes at a low priority | 681, 346 | 3.1 | 4,793 | 5.3% |
| 25 ms, handshakes at a low priority | 541, 255 | 3.3 | 4,117 | 1.2% |

All four collapsed after the gateway's crash, with a `reconnect` p99 of 42 to 60 s. The surviving gateway's waiting players fell from thousands to none, and 11,000 to 15,000 were unanswered.
Positions were sent by the delayed flush, which waits while an I/O thread is behind, so clients could time out and repeat their handshakes. They are now urgent. The default
became 20 ms, because a cluster that is full at 40 ms has nothing left for a new JVM and 10,000 handshakes.

The first two rows differ only after the crash, so their other figures show the noise. Runs without the queue, and with the standing queue as the only signal, were lost
to steal time and a timeout. The gain of nearest chunks first is therefore not established; it replaces `LoginBacklog`, which deferred whole views.

With these changes, at bf006080: three runs at once, each with 4 cores for servers and 6 for bots, and 0.6 cores of steal time on the machine. Only the second was valid; the others had
a generator lag of 6.5 and 7.4 ms. All miss the scenario's limits, but none collapsed. They also have the credits, which the runs above lacked.

| Run | Worst p99 in `launch`, `full`, `recovered`, ms | `view_load`, `reconnect` p99, s | Online in `full`, `recovered` | Unanswered in `recovered` | Failed in `launch` |
|---|---|---|---|---|---|
| 1 | 629, 284, 1,355 | 1.0, 4.8 | 2,720, 3,160 | 0 | 0 |
| 2 | 3,674, 222, 962 | 0.5, 4.1 | 2,585, 3,011 | 0 | 0.03% |
| 3 | infinite, 286, 2,294 | 1.0, 3.4 | 2,645, 2,998 | 22 | 0.4% |

No edit failed in `full` or `recovered`. What remains:

- The median rose to 80-110 ms during the wave while hardly anyone was admitted, so the handshakes, and compiling their code, cause it. Pacing them would also delay those who resume.
- In runs 2 and 3, the ones with failed edits, a gateway was judged slow; in run 2's log that is during the wave, and it began to shed all its players.
- The servers used 3.7 cores with only 2,700 players. The cost of 15,000 waiting sockets, and of moving players between gateways, was not profiled.
- After the crash, one gateway kept nearly all players for about 40 s, because the new one fills slowly.

## The wave and the crash

A profile on an Intel Xeon put a new connection at about 1 ms: 0.75 on the handshake threads, half of it in BoringSSL, and 0.19 for the token. Unpaced, the wave took
1.1 of four cores for 20 s, even with bots that were too slow to send it faster. 15,000 waiting sockets cost about 0.15 cores, nearly all for writing positions. Neither was made cheaper.

| Change | Reason |
|---|---|
| `HandshakeLimit`: 350 a second, more while there is no delay | Low priority leaves each of four threads a quarter of a contended core. The floor is above the rate at which a failed gateway's waiting players return. |
| The newest socket first in a backlog | With a limit, the oldest is always about to reach its client's timeout of 5 s. |
| Four permits for each resumption | With one, returning new players used all permits, and the `reconnect` p99 was 11 s (with 0.9 cores of steal time). |
| No login redirects from or to a backlog | An admitted player would wait for a handshake again; the `view_load` p99 was 15 s. |
| A restarted gateway takes moves despite shared congestion, and no new players | Before, it had 1,050 of 5,770 players after 55 s, and about 570 had been added meanwhile. Blocking moves during a backlog too delayed them by 16 s, so that was removed. |
| A full gateway moves a fifth of its misplaced players a second | At 1% of its players, a refill takes a minute. |

The changes were measured only together; [the manual](../../docs/login-queue.md#measured) has the runs. In `LoginWaveTest`, the limit alone decides whether edits stay below 200 ms.

A wrong guess: that each node's scheduler autogroup made thread priorities useless. That holds for detached nodes, but those of `bench` share one group.

Another: that the p99 rises to seconds again 10 s after a crash because the deferred views then load together. With at most 50 overdue views a second, the rise remained, and came with the
first moves to the cold gateway, after 14 s. The p99 of `chunk_load` was 13 s instead of 4, in an invalid run with 2.8 cores of steal time against 0.6. That limit was dropped.

### The default delay

The median is flat: 12 to 17 ms from 2,300 to 5,200 players, because batches grow with the load. A delay of 20 ms therefore admitted players until the cores were saturated.
14 ms admitted 9% fewer and was better in every latency of edits in both pairs of runs. At the standard load's players per core the delay was between 5 and 12 ms, by interpolation, so a lower
default would close a healthy cluster. `dense.yaml` was not run: its players log in before anyone edits, so only a standing queue slows their logins. 4,000 logged in to four cold cores in 30 s.
`DistantZonesTest` has 10 ms between zones, and also passed with 30.

### What remains

- A player who moves to a gateway that has just started waits for 4 to 7 s. A standby should be ready only if its gateway has no standing queue.
- During the wave, the p99 comes from bursts of a few seconds, in the gateway's own queues, several of them during collections.
- After all nodes of four cores were killed, gateways listened after 25 s, the first login completed after 39 s, and the last of 2,000 after 70 s, on gateways with 901 and 1,099 players.
  Edits then took 8 s, so logins outlasted the clients' timeout and were repeated. Compilers used 1.6 cores.

## Other choices

| Question | Choice | Rejected |
|---|---|---|
| Proof that a player was online | The time of the saved position, refreshed every 4 to 5 minutes: about 45 commits a second for 12,000 players | `resume` with the right `client_id`, which is valid for years. A signed ticket: gateways share no secret, and released SDKs could carry it only in every frame's cursor. |
| What a waiting player holds | No hello; the client repeats it | Keeping it: up to 128 KiB, and its token expires |
| Redirects of queued logins | The source tells the target | No redirect, which misplaces most players, and costs each a second view |
| Positions across a gateway's failure | Clients return in their order, at 333 a second | A shared queue in the lock service |
| The SDKs' doubled login timeout | Both restart the timeout after the handshake, for which TypeScript allows 10 s | Doubling, with which a link with a round trip of 2 s always lost its first attempt |

The deferral of distant chunks was first at most 5 s. After a crash, 300 views then started together, and the standing queue reached 430 ms. It is now 10 s.
