# store-25: A rebuild could mix two snapshots of one position

Suspected by a model-run tester, and reproduced at the level of the peer protocol. No wrong copy was observed.

**Symptom.** A source restarted during a copy, and a second store began to copy the same idle partition. The first store's next page came from the second one's snapshot.

**Cause.** A page request named its snapshot only by position. A block compaction rewrites a chunk's state and terrain without advancing that, so the
rows of two such snapshots need not fit together.

**Fix.** The source remembers with which snapshot each peer started, and refuses pages of any other. The peer starts again.

**Cost.** None.

**Tests.** `CatchUpTest.sendsNoPageFromLaterSnapshotOfSamePosition` failed without the fix.
