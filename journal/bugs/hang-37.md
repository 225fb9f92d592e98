# hang-37: a town that is split across distant zones drains slowly

**Open.** Seeds 410002476 and 410002552 at 5ac981fa, and 430001456 and 430001558 at 6b81e42b, missed the limit of 60 s for all outcomes after the faults.
With a longer limit, the backlogs of up to 180 edits took 70 to 114 s, and every other check passed.

All four have 30 ms between zones, and the planner setting that treats 10 edits/s as too much for one worker. The town presumably stays divided then, as a real
one does beyond `max_group_edits_per_second`. Each edit takes its leases from other workers in turn, and a player saves about two a second, even alone with the machines.
In 430001558, a player who was sent to another gateway also could not log in for 25 s, while nine of its earlier edits were running or expiring.

**Wrong guess: the worker's cache of one byte.** The first two seeds had it, so such seeds were allowed more time while their backlogs shrank. The third has the default cache.
That exception was removed, and the limit is 60 s for all seeds again.

| Option | State |
|---|---|
| Request an edit's leases concurrently, and pin them in order | Not tried |
| Let the planner weigh a split against the measured time of a handover | Not tried |
| Limit such seeds to 10 ms, as with random routing | Rejected, because it would hide the fault |

**Test.** `SplitTownTest` is an expected failure: four players in a divided town save 211 edits in 20 s, a quarter of what they save in an undivided one.
It replaced a test of one seed, which passed after an unrelated change of the servers' timing.
