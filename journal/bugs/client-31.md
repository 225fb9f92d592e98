# client-31: A move did not wait for edits that got `RETRY`

Found by the independent, model-run tester `paths`. A player whose edit rate was exhausted broke two blocks and stepped in. The move was corrected, and later edits were rejected.

**Cause.** A blocked move [waited](client-24.md) only for admitted edits.

**Fix.** It waits for every edit that has arrived and lacks an outcome. Resends of such edits pass the waiting frames, and are judged at their first position as before.

**Test.** `MovementCheckTest.acceptsMoveThroughBlocksThatRetriedEditRemoves`, which failed before the fix.
