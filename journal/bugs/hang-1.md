# A deposed log leader kept its clients

Found by the model-run tester `core`. A worker that could not reach the new log leader kept its areas for good, and a deployment then stopped all edits.

**Cause.** The old leader went on sending heartbeats and never said that it had lost its role, so the worker reported a working log.

**Fix.** It now sends `LeadershipLost` on all four leader protocols, whose versions rose. The worker then reports no storage and loses its session.

**Cost.** One message per client and election.

**Test.** `BrokenLinkTest.workerWithoutNewLogLeaderLosesItsAreas` fails without the fix.
