# After a change of `compaction_block_count`, each comparison stopped three intact copies

Found by an independent, model-run tester. During a rolling restart with a new value, each store compacted other chunks. Every later comparison took all copies of those partitions out of service, for 82 s with 90,000 chunks, and then found nothing.

**Cause.** The first round hashes encodings, which may differ between equal copies. Each copy became suspect on that evidence alone.

**Fix.** If an intact peer has the same sum of versions and another hash, the copy stays served and asks for an exact round, at the rate of the first. Lost or extra edits still stop it at once.
A threshold in the world's settings would have changed a format, and would not cover another compression library.

**Cost.** A copy with an altered row and the right versions is served for one more round, in which majority reads outvote it. Its replacement takes three rounds instead of two.
Copies with different encodings need an exact round in each comparison.

**Test.** `ComparisonAvailabilityTest.servesCopiesThatDifferOnlyInTheirEncoding`.
