# An edit ran after its maximum age, across a restart of the deadline clock

Both bugs were found by reading the argument that a new start of the clock exceeds every pending deadline. Neither was in a release.

## A worker that missed a start set the clock back

One worker was cut off from the lock service while the others and the lock leader restarted, so the clock started anew, hours ahead of
that worker's. The others and the leader then failed again. The worker was the first to reach the new leader, which adopted its time
from `Open`. An edit with a maximum age of 30 s was saved after 45 s, and would have been for hours.

A start waits for every worker that has a session, so only such a worker's clock is known to be current. `Open` now has no reading, the leader
adopts a renewal's only if its session is open, and a worker replaces its clock when a session opens. The cost: if all sessions end and
the leader changes, pending edits expire although the workers still run. Replicating the start's offset would avoid that, but changes the lock log's format.

## Stamps ran ahead of the recorded time

A start is the recorded world time plus 4 hours for each session id. While the lock service is down, no time is recorded, but gateways keep
their players and their stamps advance. After 30 s of that and a restart of the workers, an edit with a maximum age of 4 hours survived the
outage, however long it was. Any age would have, after 4 hours without the lock service.

Workers and gateways now each advance their stamps by at most 10 minutes past their last reading, and the skip is 4.5 hours.
The higher skip alone fixed an outage of 30 s, but not one of 35 minutes; both changes fix both. The longer case takes 37 s to simulate, so
`DeadlineClockTest` covers the limit, and `EditAgeTest` the shorter case.

A wrong guess: a fast monotonic clock on one worker cannot stand in for a long outage, since that test passed without the fix.
