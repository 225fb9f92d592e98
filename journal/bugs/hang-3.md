# hang-3: a leader without clients stayed leader

**Found by** an independent, model-run tester, `history`. The model-run tester `u1` found the same with stores in place of workers.

**Symptom.** A lock or log leader that reached its followers but no worker kept its role, and nothing was saved. So did a new log leader
that reached too few stores to confirm its history.

**Cause.** Only the links between replicas decided who led.

**Fix.** Each replica ranks itself by its connected clients (`ClientRank`), and followers send their rank with each heartbeat answer. A leader
that is outranked for 2 s hands over. A slow leader and an operator's transfer choose no lower rank.

**Failed attempt.** The first rule compared majorities of the clients that any replica had. With it, 7 of 1,000 seeds of random link cuts
failed. In two, the leader had two of three such stores but needed three of four. In two, each leader had most workers, but too few workers
had both leaders. The other three belong to hang-4.

**Cost.** One broken link between a leader and a client now moves the leadership once. The Raft protocol's version rose.

**Flapping clients.** A store whose links to the log replicas failed independently moved the leadership 8 times in 300 simulated seconds.
`FlapDetector` now leaves such a client out of the numbers (`BrokenLinkTest.storeWithFailingLinksRarelyMovesLogLeadership`). A growing delay between
transfers was rejected, because it would also delay the reaction to a lasting cut.

**Limit.** The groups chose their leaders independently, which left [hang-15](hang-15.md).

**Tests.** `BrokenLinkTest.savesEditsWhileLeaderReachesNoWorker`, `savesEditsWhileNewLogLeaderReachesNoStore` and
`slowLeaderKeepsLeadingWhileNoFollowerReachesWorkers` fail without the fix. `RandomLinkCutTest` failed 15 of 100 seeds before this fix and
that of hang-4, and passed 2,000 new seeds after them (`-DlinkCut.firstSeed`, `-DlinkCut.seedCount`).
