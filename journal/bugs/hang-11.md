# Stores kept choosing a standby for their feed

Found by the model-run tester `membership`. With a standby log replica and a follower cut off from its group, half of the stores got no records.

**Cause.** A standby sends heartbeats but refuses the feed. The selector never saw a lag for it, and chose it every time.

**Fix.** A selected replica that delivers nothing now counts as far behind.

**Cost.** None measured.

**Test.** `FeedReplicaSelectorTest.skipsFollowerThatRefusesTheFeed` fails without the fix.
