# hang-36: a machine starved if a handover exceeded the edit deadline

Two conveyors on different workers shared two chunks. With 30 ms between zones and an `edit_deadline` of 300 ms, one made no step in 20 s.
The simulator draws that deadline, so random seeds could fail too.

**Cause.** A step that expires drops its pins, and the contended leases go to the other worker at once. The next step repeats the same handovers, and
expires at the same point. The deadline bounds how long a player waits for an outcome, but it applied to work that no player waits for.

| Option | Outcome |
|---|---|
| No deadline for such work | Rejected. A pin on a chunk that cannot be loaded would leave a revocation unanswered, and end the worker's session. |
| A deadline that restarts with each pin | Rejected. The first pin of a long chain would have no bound either. |
| A constant minimum | Rejected. It could exceed a lowered `revocation_timeout`. |
| **`lock.revocation_timeout`** | Chosen. It is the longest time that a pin may last, and it equals the default deadline, so default clusters do not change. |

**Fix.** Only a `PlayerTask` expires at `edit_deadline`. Machine steps, block updates, entities' steps, crossings and undo steps expire at `revocation_timeout`.

**Test.** `MachineDeadlineTest.machinesStepIfHandoverExceedsEditDeadline`, which was an expected failure. The other kinds of work share that code, and have no case of their own.
