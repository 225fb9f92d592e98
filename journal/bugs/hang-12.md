# The last usable worker was drained as slow

Found by the model-run tester `membership`. One of two workers reached no store, the other was slow, and nothing was saved.

**Cause.** The judge counted every worker that answered pings as a substitute.

**Fix.** Only workers with a session count, for new verdicts and for those in effect.

**Cost.** None measured.

**Test.** `BrokenLinkTest.keepsSlowWorkerWhileNoOtherHasSession` fails without the fix.
