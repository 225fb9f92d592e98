# hang-45: steps that have waited for a lease run with weight 16

**Open.** **Found by** an independent, model-run tester, by reading. After a restart nearly every machine's first step waits for a lease.
It then continues in the class `RESUMED`, with 16 times the weight of machines and twice that of players. An undo step does the same. No effect has been measured.

**Why the two-line change was not made.** An edit that has waited may hold pins. In the machines' queue it would hold them behind every step that has not started,
and the players' edits and other workers that need those leases would wait as long. A fix has to lower the weight only while nobody waits for the edit's pins.

**Test.** `ScheduledStepTest.keepsWeightOfMachinesAfterWaitForLease` is an expected failure. It checks the class, and not a share of the time.
