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
