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

## Other choices

| Question | Choice | Rejected |
|---|---|---|
| Proof that a player was online | The time of the saved position, refreshed every 4 to 5 minutes: about 45 commits a second for 12,000 players | `resume` with the right `client_id`, which is valid for years. A signed ticket: gateways share no secret, and released SDKs could carry it only in every frame's cursor. |
| What a waiting player holds | No hello; the client repeats it | Keeping it: up to 128 KiB, and its token expires |
| Redirects of queued logins | The source tells the target | No redirect, which misplaces most players, and costs each a second view |
| Positions across a gateway's failure | Clients return in their order, at 333 a second | A shared queue in the lock service |
| The SDKs' doubled login timeout | Java restarts its timeout after the handshake instead | Removing TypeScript's, which a link with a round trip of 2 s needs |

The deferral of distant chunks was first at most 5 s. After a crash, 300 views then started together, and the standing queue reached 430 ms. It is now 10 s.
