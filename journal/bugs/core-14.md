# core-14: A worker kept the wrong wall clock that it started with

Found by the independent, model-run tester `ledger`. The tester started a worker with a clock 1 h ahead. Timers of 30
minutes expired within seconds, and after its restart, repeating timers stalled.

**Cause.** `TickClock` read only the local wall clock, once, and due ticks are stored.

**Fix.** Before its first session, a worker compares its clock with those of a lock majority, and counts ticks from the
median if it differs by over 1 s. This cannot help if most of those clocks are wrong together, as on a single host.

**Cost.** One round trip at the start. Probe answers carry a timestamp.

**Test.** `WorkerClockTest`.
