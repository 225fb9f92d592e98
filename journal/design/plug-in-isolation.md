# Containing plug-in rules without a change of thread

An independent review of rows A5, A17, A25, A26, B1, B4 and B5: the diff since c33b0fc was read, and each row's input was
run on real processes. All runs shared 32 cores with other work, at load averages of 60 to 90.

## The cost of an edit through a jar

After the first fix of A17 (`rule-timeouts.md`), every call of plug-in code changed threads. Measured with the release's
`SetPrice` jar on `TestWorld`, builds alternately, each figure the median of seven intervals of 250 ms:

| Build | ns per edit |
|---|---|
| c33b0fc | 504, 373, 515 |
| Always on another thread | 13,992, 13,184, 8,869 |
| Isolated only where blocking is likely | 967, 628, 408 |

| Option, all but the last rejected on paper | Verdict |
|---|---|
| Another thread takes over the event loop | The blocked stack holds half-finished work of Netty and the scheduler |
| The watchdog reports the edit to gateways or workers | Needs a second network stack, races with the resend, and is lost in a partition |
| Persist the edit and restart | The resend reaches another worker seconds before the restart |
| Run inline the code that calls only JDK methods known to return | Unsound for virtual calls, and any logger or library loses the fast path |
| Run inline, and isolate what may have blocked a worker already | Chosen |

No message is needed, because a gateway already knows that a worker left an edit unanswered. It marks such edits, and the
first 128 of a resumed connection. A machine's first step on a worker is isolated for the same reason. So are a rule's first
100 calls, and all calls while an abandoned thread lives, since that may hold a lock. The price: an edit that blocks in a
rule that had worked stops one worker, which costs its players as much as a crash. That worker restarts itself and always
isolates the rule afterwards, so one rule stops each worker at most once between an operator's restarts.

A class initializer that outlasts the timeout may be merely slow, so the caller stops waiting but does not reject: the edit gets
`RETRY` until the initializer ends or has had 5 s.

Workers no longer exit at an `OutOfMemoryError`. In a rule it becomes a rejection, with a released reserve in case the rule
retains what it took. Anywhere else the worker replaces its process at once.

That was not enough. A rule that retained small objects got no error until the collector had paused its worker for seconds,
so the edit was resent and stalled all three. A run is now also aborted once it has allocated a quarter of the heap.

Each fault below followed 600 harmless edits of the same rule, on three workers. A bystander edited 20 areas in turn.

| Fault | Workers stopped | Restarted | Rejected after, s | Bystander's slowest edit, s |
|---|---|---|---|---|
| Blocks in `apply`; in `decodePayload`; in a regular expression | 1 | 2 | 2.2-2.3 | 1.5-1.6 |
| A machine blocks in its 121st step | 1 | 2 | Suspended | 1.5 |
| A class initializer blocks | 1 | 2 | 7.2 | 1.3 |
| Fills the heap with arrays of 1 MiB; retains arrays of 20 KB | 0 | 1 | 0.5; 0.9 | 0.3; 0.9 |
| Retains small objects, without the allocation limit | 3 | 3 | 7.2 | 7.2 |
| The same with the limit | 0 | 1 | 0.2 | 0.2 |

The second restart is a handover by the worker that abandoned a thread. A rule that leaks a little in every run still fills
the heap, and its worker then restarts itself.

A clock read takes 38 ns here, and an edit made six where the release made one: 4-6% of the 3-5 us that limit `compare`.
It now makes four. `compare`'s rule is on the class path, so it never changed threads. Its throughput was not measured, because the
machine's noise far exceeds that difference.

## Other findings

| Finding | Outcome | Test |
|---|---|---|
| A5's input killed all three chunk stores, with heaps of 218 MB. A store counted a resource's size only at its first change after a flush, and ten bytes of log add a container of 128 KiB. | Growth counts as unflushed, and slots are allocated when used | `RuleFaultsIT`, now with small stores; `ContainerTest` |
| A store bounds concurrent loads by count, not bytes: 64 for each worker, of up to 4 MiB each (from the code) | Open | |
| Changing a machine's configuration moved its charge to the acting player, who could lose the whole quota to others' machines | The charge stays unless the rate changes | `OwnershipTest.chargesOnlyForChangeOfRate` |
| Placing a conveyor replaced a plug-in's machine that has no block | Rejected | `OwnershipTest.keepsMachineThatHasNoBlock` |
| The checker let anyone break anything, ignored quota totals, and would have failed a release history that places a conveyor | Histories have permissions and owners. Each edit's charges and the final totals are recomputed. | `PermissionCheckTest` |
| No seed had a player without `admin` | Every second player is ordinary, and some seeds have tiny quotas | `SeedRunTest` |
| `no such player` tells whether an id has logged in | Kept, and documented as public. Hiding it would report an offer to a mistyped id as saved. | |

150 seeds passed. Without the refund of machines, 13 of 25 seeds failed, and with everyone breaking blocks as an administrator, 20 of 25.
The evidence of the release's `demo` still verifies.

No path that duplicates or loses an item was found; every new move goes through the item ledger.

## The rows on real processes

Three workers with heaps of 494 MB, the release's example jar, and a faulty plug-in compiled against the release.

| Row | Input | Result |
|---|---|---|
| A5 | The row's input, an explosion across it, 36 conveyors of 7 such chunks, and a restart | Suspended or `edit loads too much`; all removed; no node died after the fix above |
| A25 | The row's input | All five fitting items moved |
| A26 | Over 4,170 edits of 65,536 unique items each on one worker | None rejected; 128 were resent once, and crafting still works |
| B1 | 8 players, 240 edits of 250 chunks, half through a plug-in that checks in `apply` | All rejected, with 166 lease grants instead of 60,000. The players' own records move. |
| B4 | 147 conveyors by one player | 64 linked, then `quota exceeded`; one more after an administrator's removal |
| B5 | Linking and breaking another's blocks; a chest on the spawn | Refused; the new player stands beside it; `admin` removes all |
| | The release's shop jar | 64 purchases from a stock of 64; a distant one is out of reach |
