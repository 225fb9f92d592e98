# A large record never crossed a slow link

Found by the model-run tester `core`. At 25 Mbit/s, no store got past a record of 4 MB.

**Cause.** Only whole messages counted as activity, so the store left each replica after 300 ms. Its lag check also discarded the partial record.

**Fix.** `Connection.pollPartialMessage` reports an advancing message, which `FailoverConnection` and `LeaderConnection` count as activity. The lag check waits for the message's end unless the replica is judged slow.

The same mistake was in four more clients:

- `ViewLink` moved a subscription from store to store, and never received a snapshot that took 4 s.
- `StoreCaller` timed out on each large record of a peer's audit trail. The model-run tester `u1` found that.
- `WorkerLink` suspended a worker during a slow reply or request. A worker now answers in advance the pings that wait behind a slow request.
- `StoreReadClient` asked another copy after 15 ms of an arriving reply. It now waits 200 ms.

`ReadSession` and `ViewSession` bounded their loads by count, so large results could exceed the send queue's limit. A result that does not fit is now loaded again later.

**Cost.** A store leaves a lagging replica one message later. On a slow link, a store may read a large resource more than once.

**Test.** `SlowFeedTest`, `SlowLinkTest`, `WorkerLinkTest.partlyReceivedReplyCountsAsProgress` and `BrokenLinkTest.workerAnswersPingThatWaitsBehindSlowMessage` fail without the fix.
