# client-45: A player gained the difference of two clocks at every second login

Found by a model's review of exception X26. With one gateway's clock 5 s ahead, a client that alternated between two gateways covered 792 blocks in
about 13 s, at a limit of 20 blocks/s.

**Cause.** The later clock counted the difference as unused time. The earlier one then found a negative balance, raised it to 0, and saved a
travel origin in its own time, which forgave the debt.

**Fix.** A connection that finds the origin ahead of its clock adds that lead to the origins that it saves. The lead is at most 30 s, so that one
login at a gateway with a wrong date does not take the allowance of all later logins. With a larger difference, the excess can still be gained repeatedly.

**Cost.** After such a login, the next ones at a gateway with the earlier clock start with that much less allowance.

**Test.** `TravelTest.gainsClockDifferenceOnlyOnceByAlternatingGateways`, which failed before the fix.
