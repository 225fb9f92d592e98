# access-9: Eight looping blocks stalled a worker in every 30 s

Found by the independent, model-run tester `execution`. A regression of access-4 and core-11. One edit placed eight blocks whose
rule times out. Other players' edits then waited up to 5 s, and the worker got slow verdicts.

**Cause.** Each block was a caller of its own, so eight timeouts ran back to back, and again whenever their suspensions
ended. In the same way, eight players could keep an interceptor suspended for everyone.

**Fix.** A chunk's blocks are one caller. Callers that have timed out twice in 10 minutes are suspended by every further
timeout, so together they cause one in 30 s. A token bucket replaces the suspension of everyone for 30 s: beyond a burst, a
timeout suspends everyone for at most 4 s.

**Rejected design.** A shorter timeout while any caller is suspended would have rejected other players' slow but valid edits.

**Cost and limits.** A looping block delays the other blocks of its rule in its chunk. Each timeout still takes 0.5 s of the
worker. Callers that have not timed out twice can use the whole bucket, one timeout in 4 s, and so suspend others. A rule that
ignores its abort or exhausts the heap is suspended for everyone until the worker is replaced.

[access-10](access-10.md) and [access-11](access-11.md) narrowed these limits.

**Test.** `RuleSuspensionTest.blocksOfOneEditTimeOutOnce`, `SuspendedCallersTest`, each of whose tests fails if its
mechanism is removed.
