# hang-18: machines stopped after most clocks had been ahead

**Found by** a model, as a limit of [core-21](core-21.md). Reproduced in the simulator.

**Symptom.** All clocks were 1 h ahead, and a machine made no step for two minutes meanwhile. After the correction it waited for that hour.

**Cause.** A machine kept only its latest long gap between steps as unused ticks. The second gap replaced the one that contained the true time.

**Fix.** It keeps a gap until it is older than its own length, by when the true time has passed it. Each gap is one more entry of the existing encoding.

**Cost.** About 20 bytes per further gap, and few of those, since their lengths grow exponentially with their age.

**Limit.** When the true time reaches the ticks that the wrong clock has used, the machine skips them: a tick is never saved twice. Block updates are [hang-19](hang-19.md).

**Tests.** `MachineTickTest.machineContinuesAfterItHasPausedUnderClockThatWasAhead` failed before the fix. `MachineTicksTest` checks random clock steps.

**Second attempt.** The model-run tester `x3` set the clocks 1 day ahead, back, 1 hour ahead and back. A step inside a gap discarded the part before it,
which held the true time. Such a step now leaves a gap like any other. `MachineTicksTest.allowsStepsAfterEachClockError` failed before.
