# rule-32: A move between gateways ran the logout and login rules

Found by an independent, model-run tester. A login rule that teleports to a lobby brought a player back there 3 s after each trip to another region.

**Cause.** A move closes one connection and logs in on another, and the worker could not tell that from a reconnection.

**Fix.** From cluster version 3, both gateways mark the move, the login continues the session, and the old gateway's logout waits for 10 s. The SDKs are unchanged.
See [the design](../design/player-sessions.md).

**Cost.** A player who quits within 15 s of a redirect, or whose move fails, is logged out 10 s late. A gateway with players needs 2 s longer to stop.

**Test.** `SessionPropertyTest`, in the scenarios that stop a gateway.
