# hang-19: block updates are late after most clocks have been ahead (open)

**Found by** a model, as a limit of [core-21](bug-core-21.md). Reproduced in the simulator.

**Symptom.** A worker starts while most lock replicas' clocks are 1 h ahead. After the correction and its restart, the updates that it has scheduled run 1 h late. None is lost.

**Cause.** A chunk stores only an update's due tick, which cannot be told from that of a long delay.

**Designs, not implemented.** Storing the tick of the scheduling too would show that it lies in the future; that changes the formats of chunks, deltas, undo and the stores' index
of due updates. A cluster-wide tick that never decreases would make one wrong clock permanent, and stop every machine of a restored backup.

**Test.** `WorkerClockTest.runsBlockUpdateThatWasScheduledWhileAllClocksWereAhead` is expected to fail.
