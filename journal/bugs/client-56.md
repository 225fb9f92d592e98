# Two waiting clients of one player evicted each other

**Cause.** The queue ended a player's earlier connection with `UNAVAILABLE`, so its client returned and evicted the other.

**Fix.** Another client's connection ends as `SUPERSEDED`. Equal ids do not identify a client here, because it adds 1 for each hello before its first welcome:
a delayed hello would end its own client. Ids within 2^20 therefore count as one client, and still get `UNAVAILABLE`.

A resumption without priority also joins the queue. It must not end a new client, which would supersede it online, so it ends itself. Of two resumptions, the one
in the player's record stays.

**Limit.** A client that is not connected while it waits, such as an SDK up to 0.3.0 between retries, counts as the later one when it returns.

**Test.** `LoginQueueTest.endsEarlierOfTwoWaitingClientsOfOnePlayer` was an expected failure. Two further tests combine a resumption with a new client.
