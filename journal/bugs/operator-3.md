# operator-3: Idle connections blocked the liveness probe

Found by the independent, model-run tester `access`.

**Symptom.** With 256 idle connections without a certificate, a healthy gateway answered neither `/health` nor
`/metrics`.

**Cause.** At its limit, the operations port closed each new connection.

**Fix.** It closes the oldest unauthenticated connection instead, or the oldest of all if there is none.

**Cost and limits.** A probe can still be evicted if about 256 connections arrive during its own request.

**Test.** `OperationsPortTest.evictsOldestAnonymousConnectionAtLimit`.
