# store-2: A store that was cut off from the log served the discarded branch

Found by the model-run tester `repair`.

**Symptom.** After the choice, taking 10 items from an empty chest was `SAVED`.

**Cause.** A fence answered with the resource's last write position, which the store had reached. A store also learns of a
choice on another connection than its feed, so reaching the position of the choice would have proved nothing.

**Fix.** A fence answers with at least the partition's branch position; the command's verdict hash is unchanged. The feed
reports a choice before any event at or after it, and the store then stops serving an older branch.

**Cost.** A new version of the feed protocol.

**Tests.** `ForkTest.savesNoEditOnDiscardedBranchOfStoreThatReachesNoLog`,
`ComparisonTest.servesNoCopyFromBeforeChoiceThatOnlyFeedHasReported`.
