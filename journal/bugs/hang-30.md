# hang-30: Large edits expire after an outage, below the capacity

Found by a tester on real processes: at 80 large edits per second, a 4 s pause of the commit log expired 54 and 26 edits with `worker is overloaded`.

**Cause.** The outage's backlog takes more than 1 s to drain, which starts shedding, and all its edits are older than 500 ms.

**Rejected.** Counting an edit's wait only from the end of the outage changes nothing, because shedding starts when that wait is 1 s.
Exempting the edits of the outage would shed the later ones, which queue behind them.

**First attempt, which failed.** The limit grew by the wait that an edit had at this worker before the backlog started. In the simulator, the edits of a 4 s pause
were resent and arrived only 1.2 s before they could run. Their waits reached 2.2 s, and 260 dispatches were still overdue.

**Second attempt, 5dc6401d, which was reverted.** Gateways send the time since an edit's first transmission. `OutageAllowance` adds to the limit the largest age that the current backlog does not explain.
Below the capacity, waits fall from there. Two bounds keep it from hiding an overload: it shrinks by a tenth of the running time, and a new backlog
gains at most the time for which the worker was idle, stalled or paused. Without the second, each lease handover would add the overload's own delay.

**Its limits.** By calculation, a load above 90% of the capacity can drain more slowly than the allowance shrinks. An overload that coincides with an outage
has longer waits for up to ten times the outage, unless credits end it. An edit's wait in a client, as during a gateway's failover, is not counted.
A gateway's credits are unchanged, so a heavy player whose backlog drains slowly can still be refused there.

It passed the simulated test, and was not run on real processes. It treats every stall as an outage, and [hang-32](hang-32.md) had just shown that a slow log
is a stall under which large edits must be shed. The two changes were not tried together, so the simpler one stayed.

**Fix.** No outage is detected at all. Each request carries the edit's age, with its wait at the client, and `LargeEditShedder` compares the mean age at dispatch in consecutive
intervals of 500 ms. Ages fall while an outage's backlog drains. They rise under overload, and stay level for a closed loop behind a slow log, and both of these are shed.
The trend of the queue's length would not do: credits keep that constant while the backlog drains at the clients.

**Limits.** Near the capacity, ages fall by less than their noise, so edits can still be shed. So can those of an outage that starts during a backlog of 500 ms or more.

**Tests.** `OverloadTest.refusesNoLargeEditThatWaitsForOutage`, which was an expected failure, and `PromisesIT` for the slow log.
