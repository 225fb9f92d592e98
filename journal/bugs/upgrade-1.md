# upgrade-1: A worker's old directory finalized a restored cluster

Found by an independent, model-run tester.

**Symptom.** A backup of cluster version 1 was restored onto hosts that still had a worker's or a gateway's directory of the finalized original. All 13 nodes activated version 2.

**Cause.** Version files name no world, and these two roles accept any directory.

**Fix.** They mark their directory with `versions-of-world-ID`. Before it loads the version, a node without its own world's marker deletes the version files, and is then like a node with an empty disk.
The other roles refuse a marked directory. Trusting unmarked files in generation 0 would have been one more case, and wrong for a directory of an unrelated world.

**Cost.** At its first start with this release, a worker or gateway takes the version from its peers again.

**Test.** `DataDirectoryCheckTest.startsOnlyWithVersionsOfItsOwnWorld`.

**A later find.** An independent, model-run tester showed that `backup load` without `--position` finalized the stores of a cluster that was restored from just before an idle finalization.
Both points have one position, and the load took the version from its own. It now takes the restore's (`AlteredSeriesTest.loadsStoresWithClusterVersionOfRestore`).
