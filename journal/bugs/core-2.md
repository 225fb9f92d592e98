# core-2: Two workers saved the same machine tick

Found by the independent, model-run tester `duplication`. A worker joined while the old owner's lock replies were late.
36 machines saved 24 ticks twice.

**Cause.** Only the placement decided who runs a machine, and workers learn of a change at different times. Leases
ordered the two steps, but nothing showed the second that its tick was done.

**Fix.** A step that changes or sends anything commits `RecordMachineStep` to the machine's chunk, and a step whose tick
the chunk does not allow is skipped. The mutation is not reversible, so undo ignores it. A last tick alone would stop a
machine for a year after a clock that was a year ahead, so the chunk also keeps the latest long gap between two steps,
whose ticks are unused.

**Cost.** Every saved step writes its machine's chunk. Chunks and deltas have a new encoding, so the stores' format
version rises.

**Test.** `MachineTickTest`. The checker's `exactly_once` now also fails on a repeated tick.
