# store-35: a restarted store's copy passed a comparison with no other copy

**Symptom.** In simulator seed 7100066, a copy that had lost all rows became verified and got a vote. When a second copy later lost the same rows, the two
outvoted the intact one, which was replaced. All saved edits of the partition were gone. The seed failed only because a machine no longer stepped.

**Cause.** A store follows the log and answers comparison polls as soon as it starts, but the assignment of partitions comes on another connection, from the log's
leader. A peer's poll started a round in that interval. The store listed no peers, so none was unreachable, and the copy was judged like the only copy of a
world without replication: it matched. That cleared its suspicion, its origin or its mark from release 0.1.0. The peers judged only themselves.

**Fix.** A round ends only once the assignment is known, and every store that it names at that moment has been polled. The second condition also covers an
assignment that arrives, or changes, during the last poll. The other decisions that list peers already wait for the assignment, or do nothing without a peer.

**Test.** `ComparisonTest.copyDoesNotPassComparisonBeforeItKnowsItsPeers` fails without the fix.
