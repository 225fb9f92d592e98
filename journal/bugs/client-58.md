# client-58: A stall moved back players who were catching up

Found by the independent, model-run case `history-zones`, on saturated cores. After an outage of all gateways for 25 s, 31 walking players were moved
back by up to 240 blocks, and their queued edits were rejected.

**Cause.** Edit credits delayed the SDK's replay of its path beyond the login's surplus. Each time credits arrived, it spent its burst of 2.75 s, and
continued at the speed limit. The gateway credited a pause plus 1 s, or else 3 s, which assumed that a stall delays no burst above 1 s. So any delay above the
SDK's margin of 0.25 s ended in a correction. This was derived from the clients' records and reproduced in a test; the run has no record of arrival times.

**Fix.** A pause counts in addition to the whole burst, which removes the margin of 1 s. A smaller burst in the SDKs would not have helped released ones.

**Cost.** After a pause, a player can cover up to 2 s more at once: 70 blocks instead of 60 with two moves a second, which `limitsTravelToTimeSinceLastMove` now requires.
The average speed and the total of 30 s are unchanged. A delay that grows over many moves is still credited only by its longest pause.

**Test.** `TravelTest.acceptsBurstThatStallDelayed`, which failed for all four stalls before the fix.
