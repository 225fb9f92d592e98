# backup-32: One wrong clock decided what was restored or deleted

Found by an independent, model-run tester. It includes the remainder of [backup-11](backup-11.md).

**Symptom.** After one batch of a worker whose clock was ahead, `restore --time` omitted everyone's later edits. A leader's clock that was ahead for the last file made a
time beyond the backup's end return that end.

**Other uses of a wall clock,** found by reading the code:

| Use | Failure | Now |
|---|---|---|
| Pruning | Both clocks 7 days ahead, or behind during a full backup, deleted the history. On one machine they are one clock. | The host's monotonic clock, or a count of files after a reboot |
| Whether an idle file follows a full backup | A step back dropped its deployments from restores, and pruned it. | Positions |
| The timeline of a time | A VM snapshot also sets the clocks back. | Each timeline is searched, and two matches are refused |
| The next full backup | A step started one, or postponed it. | The monotonic age |
| Resuming a full backup | A step back made an old attempt look recent. | Not after a step |
| The plug-ins | [backup-30](backup-30.md) | Positions |

**Fix.** Change files also store the host's wall and monotonic clocks. `TimeSearch` finds every run of files in which the leader's clock showed the time. `TimeWindow` divides each run
by the workers' stamps, and refuses if a stamp is outside its file's period or out of order, if the leader's clock stepped, or if no second clock confirms it. Two different results are refused.

**Options.**

- Compare only the stopping record with its file's time, as first designed. A wrong batch would block all later times up to the next full backup, and an idle last file has no second clock.
- Check only the two batches next to the division. That refuses less, but in a long file it misses a worker that stayed ahead across the requested time.
- Require all three clocks to agree. A backup host that is 20 s behind would then block every time, which backup-11 had fixed.
- A persistent retention counter. It needs a write before pruning, which a full volume refuses ([backup-12](backup-12.md)). The kernel's boot id and uptime in the manifest need none.

**A wrong first version.** In 2 of 150 seeds of `ClockStepTest`, a window began up to 2 s after the requested time, because the preceding file's time ran backwards. A window now always encloses the time.

**Cost and limits.** The search reads every header of the series. A commit latency above 2 s looks like a wrong clock, so such periods need `--position`. Equally wrong clocks, and a worker's error within one
file's period that no other batch contradicts, stay invisible. Finer times from the leader would narrow the second.

**Tests.** `ClockStepTest`, and the cases on clocks in `ContinuousBackupTest`.
