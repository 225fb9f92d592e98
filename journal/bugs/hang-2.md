# A gateway took its own broken links for a cluster outage

Found by the model-run tester `history`. With the link between two zones down, most players of a gateway got no result.

**Cause.** The gateway used no substitute once most workers in its placement failed, even if another could commit.

**Fix.** It now pings the remaining workers, and substitutes if one is ready. That alone did not pass the zone test; a worker without a valid lock session now also answers pings as stalled.

**Cost.** Early in a lock outage, requests may move to a substitute for nothing. Not measured.

**Test.** `BrokenLinkTest.savesEditsThroughOnlyReachableWorker` fails without the fix.
