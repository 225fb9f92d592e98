# client-68: A short outage loses the position in the login queue

Found by an independent, model-run tester, on real processes.

**Symptom.** Twelve clients waited at positions 31 to 42, and their network refused connections for 3 s. Six ended beyond position 230 at another gateway, and stayed there.

**Cause.** Both SDKs kept the gateway only for the one attempt that followed a lost connection. They also left it after a login timeout that followed the admission.

**Fix.** `QueuePositionTracker`, in each SDK, remembers the last report until the welcome. If another gateway reports a worse position, the client tries the former one.
It comes back if that fails or is worse still, since the other gateway keeps its position too. After two such changes in a row it stays, or rising positions could keep it moving.

Keeping the gateway for more attempts was rejected: a client cannot tell its own outage from the gateway's failure, so any count is too low for one or delays the other.

**Cost.** When a gateway fails, each of its waiting players whose new position is worse makes two more connection attempts. Behind a single balancer address nothing changes.

**Tests.** Six cases of `QueuePositionTest`, and one of `redirects.test.ts` ("takes its best queue position after an outage"), failed without the fix.
