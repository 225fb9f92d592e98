# access-4: One player's timeout rejected everyone's edits

Found by the independent, model-run tester `known`. One explosion timed a slow interceptor out, and the worker rejected
every edit of a chunk for 30 s.

**Cause.** `RuleGuard` had one suspension for each rule.

**Fix.** A timeout suspends the rule only for its player, until eight players are suspended at once. Timeouts of
machines and blocks never suspend a player.

**Cost.** A rule that always loops takes up to 4 s of a worker's 30 s for requests, instead of 0.5 s.

**Test.** `RuleSuspensionTest.interceptorTimeoutSuspendsOnlyItsPlayer`.
