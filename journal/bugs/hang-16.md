# hang-16: a request that its worker did not have was never resent

**Found by** a model that reviewed the tests which the fix of [hang-7](hang-7.md) had changed.

**Symptom.** In the simulator, a request that vanished on an open connection had no result, and blocked its player. No trigger on real
processes is known: a connection that loses data closes, and the gateway then resends.

**Cause.** The resend after 4 s had been limited to areas with another worker, because it multiplied a backlog. The worker answered pings, so no other timeout applied.

**Fix.** After 4 s without progress the gateway sends one `Inquiry`. It resends unless the worker has a queued request of the player, or an uncommitted batch on the player's record.

**Cost.** One small request per stalled player and 4 s. The edit protocol's version rose.

**Tests.** `WorkerAvailabilityTest.resendsRequestsThatWorkerHasNotReceived` failed before the fix. `SharedStallTest` still allows no resend in a backlog.
