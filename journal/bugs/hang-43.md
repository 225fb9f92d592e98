# hang-43: workers competed for a chunk's block updates without end

**Found by** an independent, model-run tester.

**Symptom.** After furnaces in one chunk were filled through six workers, all six kept taking its lease, 33 times a second, with nobody online.

**Cause.** A worker visited any chunk in which it had scheduled an update, and each update scheduled the next.

**Fix.** Outside its own areas, a worker visits a chunk for 64 ticks after its edit. An update that it runs there passes that limit on without
extending it. By then the index has brought the area's owner.

**Cost.** A chain of updates can pause once, for up to 3.2 s, when the owner takes it over.

**Test.** `StepLimitTest.onlyTheAreasOwnerKeepsRunningBlockUpdates` fails without the fix.
