# core-1: An edit at the resource limit terminated every worker

Found by the independent, model-run testers `core` and `rules`. With a block rule installed, an explosion at 100 chunk
corners ended all three workers, and again after their restart.

**Cause.** `BlockEvents.notifyBlocks` declares all neighboring chunks before it uses one, and threw at the 257th. The
rejection's commit guards every declared resource, and some had no lease.

**Fix.** `RuleRunner` treats a rejection as incomplete while a declared resource is unusable. That covers every rule,
and every failure between a declaration and its use. The edit then ends with `too many resources`.

**Cost.** Such an edit loads its resources before it is rejected.

**Test.** `RequestLimitTest.rejectsEditWhoseNeighborChunksExceedResourceLimit`, and `answersRandomEditsAroundEachLimit`
for the other limits.
