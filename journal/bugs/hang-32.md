# hang-32: large edits were never shed behind a slow commit log

`PromisesIT` delays each fsync of the log by 400 ms, sends only large explosions, and waits for one to be shed. After the change to [credits](../design/credits.md),
none was shed in three minutes. No simulated case had combined a slow log with large edits. The fault was in no release.

**Cause.** A commit then takes over 500 ms, so the worker counts as stalled for part of each commit. The tick counter of 0.3.0 held its value during a tick in which
nothing ran. Its replacement, the time for which large edits have been queued, was reset by each stall, and never reached 1 s.

**Fix.** Only an empty queue resets that time. It advances in a slice that is not stalled or has run a large edit, and otherwise keeps its value.

**Test.** `PromisesIT`, unchanged.
