# rule-7: Queries and content lagged behind a deployment

Found by the independent, model-run testers `duplication` and `rules`. A query ran the old version after the same
player's edit had run the new one. An idle gateway's client had no new content after 30 s.

**Cause.** A worker that had acknowledged a rollout paused only its edits. Content was sent only in answer to a
gateway's message.

**Fix.** Queries wait whenever another worker may run a later version. A worker sends the content to every connected
gateway when it activates a version.

**Cost.** A query is `UNAVAILABLE` if a rollout takes over 1 s.

**Test.** `RuleReplacementTest.queryAfterEditOfNewVersionRunsNewVersion` and `idleClientReceivesDeployedContent`.
