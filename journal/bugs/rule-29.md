# rule-29: `listPlayersNear` rejected correct edits, depending on the worker

Found by an independent, model-run tester. 2,398 of 3,850 redirected actions were rejected, a boat stopped for good where another worker's areas began, and four of six players' queries did not find the caller.

**Cause.** A worker received only the positions in and next to its own areas, but redirected actions, followed crossings and queries run elsewhere. So do logins, and requests at a substitute worker.

**Fix.** Positions are loaded like resources. A run that asks for an unknown area or player is incomplete, the worker subscribes to it at the gateways (cluster version 3), and the scheduler restarts the
rule after their answer. The actor's own position comes from the request, at any cluster version.

| Option | Result |
|---|---|
| Send the work to the area's owner | Not built. Each path needs its own rerouting, a redirect to a contended record would be undone, and one rule can ask about two areas. |
| Defer the run | Built first. A deferred machine step is skipped, so a machine whose period exceeds the subscription's 30 s would never have run. |
| **Let the run wait in the scheduler** | Chosen. It treats all kinds of rule alike, and an edit that asks for no position pays nothing. |

**Cost.** The first question about an area or a player in 30 s waits about 0.1 s, also for an offline player. Queries are routed by player, so with many queries of this kind every worker receives the positions of
the busy areas.

**Test.** `RulePositionTest`. It replaces a test that expected the rejection.
