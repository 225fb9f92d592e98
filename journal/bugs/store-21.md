# store-21: With two copies, a slow one was skipped for the other's wrong row

Suspected by a model that reviewed store-4, and reproduced in a unit test.

**Symptom.** In a world of two stores, one had a wrong row and the other answered after 400 ms. A read returned the wrong row.

**Cause.** After 200 ms without a second answer, the client used one copy alone.

**Fix.** A connected store is awaited. One copy is used alone only if the other is disconnected, refuses the read, or reaches no log leader.

**Cost.** In a world of two stores, a paused store delays reads until the keepalive closes its connection, after 5-6 s instead of 200 ms. A store whose disk
hangs delays them until it is stopped. `readsOneOfTwoCopiesWhileTheOtherDoesNotAnswer` now allows a paused store the keepalive's time.

**Limit.** While one of two stores is down, the other's wrong row is still used. The alternative is an outage at each restart of a store. The failure
assumptions tolerate wrong rows only with three copies, which is the default.

**Tests.** `MajorityReadTest.readsNoWrongRowWhileOtherOfTwoCopiesIsSlow` failed without the fix.
