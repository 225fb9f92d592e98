# hang-46: leadership returns again and again to a replica with a congested link

**Open.** **Found by** an independent, model-run tester, on real processes. One gateway was cut off from both followers of the commit log,
and the leader sent to them at 100 kbit/s. The term rose from 3 to 18 in 30 s, and about 10 to 35% fewer edits were saved. None was lost.
Either fault alone left the term unchanged.

**Cause.** The leader steps down because no quorum answers its heartbeats. As a follower it sends little and keeps up, so 2 s later
`LeadershipTransfer.handleTick` hands the leadership back, because it reaches more clients. Transfers have no backoff.
Release 0.5.0 has both rules, but was not run with these faults.

**Test.** None yet.
