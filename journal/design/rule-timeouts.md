# Rules that do not terminate

A plug-in rule that looped without calling its transaction stalled its worker for good. The session expired, the gateway
resent the edit, and the next worker stalled too. Only the last option was built.

| Option | Verdict |
|---|---|
| Run rules on another thread | Two wake-ups of 20-70 us for a 4 us edit, and Java cannot stop that thread |
| Exit the worker, and let gateways count the workers that an edit has ended | Costs several takeovers per edit, and blames the other edits in flight |
| Instrument loops with an iteration budget | Deterministic, but blind to slow iterations and to blocking |
| Instrument loops and method entries with a flag that a watchdog sets, and interrupt the thread | Chosen |

The JDK's class-file API rewrites classes from plug-in jars as they load. Built-in rules are neither rewritten nor
wrapped, so they pay nothing and the simulator stays deterministic. A timeout is an ordinary rejection: the undo log
restores the cache, and the recorded outcome answers every resend.

One timeout costs a worker 500 ms, and a player may send 100 edits/s, so the rule is then refused on that worker for
30 s. The price is that one player who can trigger the defect disables that rule for others.

The first version counted class loading, which takes a cold worker hundreds of milliseconds. An abort inside a static
initializer also left that class unusable until a restart. Such time now has its own limit of 5 s.

`PluginLoaderTest` covers an empty loop, a loop that catches `Throwable`, exponential recursion, an infinite stream and a
sleep. A loop wholly inside the JDK, or uninterruptible I/O, is logged but cannot be aborted.

## Calls that cannot be aborted (A17)

That last gap was the original fault again: the gateway resent the edit, and it blocked one worker after another.

| Option | Verdict |
|---|---|
| The watchdog writes a marker and halts the process | The gateway resends after one session term, before the marker can reach anyone |
| The watchdog tells the gateways, over a second event loop | Races with that resend, and does nothing for machines, which have no gateway |
| Isolate only resent edits and each machine's first step | Keeps the fast path, but every new edit of that kind still stops one worker. Not built. |
| Run all plug-in code on another thread, which can be left behind | Chosen, although the first table rejected it |

The event loop waits for that thread, so it needs no watchdog thread and rules still run one at a time. After a timeout
it revokes the rule's transaction under a lock, rolls back and records an ordinary rejection, which is the quarantine. No
worker stalls for more than 600 ms. The thread may spin or hold a lock for ever, so the worker then drains and calls
`execv` on its own command line: `cluster up` has no supervisor, and an exit would let a player remove all workers.

The price is two to four changes of thread per edit. `SetPrice` of the example in a loop on `TestWorld`, release and new
build alternately, on a shared machine whose load average rose from 30 to 118: 0.7, 1.6 and 2.2 us before; 22, 27 and
110 us now; 13 us with both threads on one CPU. Built-in rules pay nothing. If plug-in throughput matters, the next step is to
run inline those jars whose bytecode calls only JDK methods that are known to return. The inline design is in c33b0fc.

`plug-in-isolation.md` has the design that replaced this one.

Not covered: a rule that exhausts the heap still ends its worker, and its edit is resent. A class initializer that blocks
stalls a worker for 5 s, so that edit can reach several workers before one records its rejection.

Tests: `PluginLoaderTest.abandonsUninterruptibleCallAndIgnoresWhatItDoesLater`, `RuleFaultsIT`. They were not run on c33b0fc.
