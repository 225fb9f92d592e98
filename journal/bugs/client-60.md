# client-60: a player with a large record cannot log in on a slow link

**Found by** an independent, model-run tester. With 1 MB of `client/` data on 1 Mbit/s, each of 11 attempts ended with the SDK's login timeout.

**Cause.** The welcome shared a frame with the record's snapshot, and a client sees a frame only when all of it has arrived.

**Fix.** A record of over 8 KiB waits for the second flush, so released SDKs benefit too. Clients already had to handle a welcome without the record. Smaller records still come with it,
because programs may read the inventory as soon as they are connected. The content list stays in the welcome's frame, as the protocol says.

**Cost.** Such a record arrives one flush later, behind the nearest chunks. Replies still wait while it is on the link.

**A gap, found by the fix's tester.** The snapshot on its way counted as a backlog. Each change of the record meanwhile was therefore dropped and replaced by another snapshot,
so no chunk ever loaded. It now counts as a queued snapshot, like those of chunks.

**Tests.** `SlowLinkOutputTest.welcomesPlayerBeforeLargeRecord` and `sendsLargeRecordOnceWhileItChanges`.
