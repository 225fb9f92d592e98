# hang-19: block updates are late after most clocks have been ahead

**Found by** a model, as a limit of [core-21](core-21.md). Reproduced in the simulator.

**Symptom.** A worker starts while most lock replicas' clocks are 1 h ahead. After the correction and its restart, the updates that it has scheduled run 1 h late. None is lost.

**Cause.** A chunk stores only an update's due tick, which cannot be told from that of a long delay.

**Failed attempt.** An update that is due beyond a horizon ran as soon as a worker listed its chunk. The table counts a timer's expirations in the
30 s after the worker's restart, in the simulator.

| Horizon | Timer of 1 s, after the correction | The same with its deadline in block data, as in `examples/furnace` | Timer of 1 h, with correct clocks |
|---|---|---|---|
| Expected | 30 | 30 | 0 |
| The maximum delay, 2^31 - 1 ticks (3.4 years) | 0 | 0 | 0 |
| 1 minute | 30 | 0 | 2 |

A horizon that helps runs correct long timers early, with no clock fault at all. None helps a rule that stores its deadline, as the documentation
advises: it compares that with the current tick, and waits on. The change was discarded.

**Earlier designs.** Storing the tick of the scheduling too would show that it lies in the future; that changes the formats of chunks, deltas, undo and the stores' index
of due updates, and would not correct a rule's own deadline either. A cluster-wide tick that never decreases would make one wrong clock permanent, and stop every machine of a restored backup.

**Fix.** The [world time](../design/wall-clocks.md#the-world-time). It never decreases, but both objections fall away: it reads no wall clock after its start, and a restore
continues from the backup's value. Deadlines that rules store are right too. `ClockComparison` is gone.

**Tests.** `WorkerClockTest.runsBlockUpdateThatWasScheduledWhileAllClocksWereAhead` was an expected failure. The same class checks power losses and rollbacks of the lock service, alone and
with the log. `MachineTickTest` needs ticks that go back, which clock steps no longer cause, so it now gives the worker a shifted clock directly.
