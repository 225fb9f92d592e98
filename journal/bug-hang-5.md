# A large record never crossed a slow link

Found by the model-run tester `core`. At 25 Mbit/s, no store got past a record of 4 MB.

**Cause.** Only whole messages counted as activity, so the store left each replica after 300 ms. Its lag check also discarded the partial record.

**Fix.** `Connection.pollPartialMessage` reports an advancing message, which `FailoverConnection` and `LeaderConnection` count as activity. The lag check waits for the message's end unless the replica is judged slow. `ViewLink`, `StoreReadClient` and `WorkerLink` still count whole messages.

**Cost.** A store leaves a lagging replica one message later.

**Test.** `SlowFeedTest` fails without the fix.
