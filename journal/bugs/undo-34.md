# undo-34: Machines ran during an undo when workers' clocks differed

Found by a sweep of `UndoFaultTest` over seeds 1 to 80, of which seed 22 failed.

**Symptom.** An undo of every edit was interrupted twelve times during random faults, and then ran to its end. It skipped 205 edits and reported conflicts, instead of
restoring the new world. No item was created or destroyed.

**Cause.** One worker wrote a pause's deadline by its wall clock, and others checked it by theirs. In seed 22 one clock was 55 minutes behind, so machines ran on a
partly reverted world, and a partial reversal is final. A scan of over ten minutes had the same effect, and a full resource silently got no pause.
The first guess, that the interruptions or undo-27 to undo-33 were at fault, was wrong.

**Fix.** A pause stores an operation number, and the journal the last ended one. A worker that meets a pause reads the journal without a lease, at most twice a second.
Pauses are exempt from the size limit of a resource.

| Option for ending a pause | Result |
|---|---|
| A deadline in ticks | Not built: it would still expire during a long scan. |
| Any completed command ends the operation | Not built: an unrelated undo would restart the machines of an interrupted one. |
| The journal counts the paused resources; the operation ends at 0, or by `undo --abort` | Chosen. A rerun with a narrower selection leaves pauses, and reports them. |

**Cost.** An abandoned undo stops its machines until an operator acts, so one worker reports it in its status and a metric. Two undos that share a resource share its pause,
and the first to finish removes it. A pause of release 0.3.0 has no effect, because it cannot be told from one that expired long ago without a clock.

**The other clocks.**

- `--since`, `--until` and `--to` compare with each record's worker time. A clock that is behind omits edits from the middle of a selection, and one that is ahead adds older ones.
  `TimeBoundaries` finds the first record over 5 s after the time and the last over 5 s before it. If they are out of order and a matching edit lies between, the command fails.
  Choosing a position automatically was rejected, because two clocks do not show which is right. Stores do not index times, so each time costs about one more scan of the trail.
  An error that all workers share, or that the command's own clock has, is not detected; the command prints the time that it uses.
- `trimmed_until` is a record's time, and only reported. All timeouts are monotonic.

**The race of [undo-28](undo-28.md).** `CheckedScan` repeats the scan after its check of the copies, and fails if records have been confirmed since. While a store is down, it also fails if
an answering copy has a delta that the scan omitted, which covers unconfirmed records before a later deletion. That second case has no test of its own.

**Tests.** `UndoMachinesTest.pauseHoldsAfterAWorkersClockSteps`, `pauseOfAnAbandonedCommandIsReportedUntilAnAbort` and `pauseEndsByARerunAndNotByAnotherUndo`;
`UndoFaultTest.revertsEveryEditWhileAllWallClocksStep` and seed 22; `UndoCoverageTest.refusesATimeOnWhichClocksDisagree` and
`revertsNothingIfRecordsAreConfirmedAfterTheScan`; `UndoPauseTest`; and `JournalEntryTest.decodesFormat2`, whose bytes release 0.3.0 wrote.
