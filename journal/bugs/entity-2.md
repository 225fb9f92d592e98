# entity-2: an entity on a round trip never continued after its worker's crash

**Found by** two independent, model-run testers.

**Symptom.** A ferry with one motion out and back stayed at its first chunk border for the whole trip, if its worker was killed at the start.

**Cause.** The stores' index marks a chunk for visits without a player only if a motion *ends* beyond the adjacent chunks.

**Fix.** A run that leaves an entity with a distant waypoint ahead and a near end stores a reserved entry in the chunk (`RoundTripMarker`), and the index
counts that too. The next crossing, motion or removal deletes it.

**Rejected.** Letting stores test all waypoints would make copies of two releases disagree. A store also has no tick, so each entity at the end of a long way
would cost a visit every 3 s for good.

**Cost.** The entry needs cluster version 3, and adds about 100 bytes to a crossing near the end of such a route. If an outage outlasts the whole trip,
the entry stays, and the chunk is visited every 3 s until that entity moves again.

**Test.** `EntitySchedulingTest.continuesARoundTripAfterAllNodesHaveLostPowerAndThenCostsNothing` fails without the fix.
