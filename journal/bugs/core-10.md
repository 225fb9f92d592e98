# core-10: A backlog of slow edits ended the workers' sessions

Found by the independent, model-run tester `membership`. None of 60 edits of a 40 ms rule had a result after 60 s, and
the workers lost their sessions in turn.

**Cause.** To request leases early, the worker ran the rule of every queued edit in one task, and renewed nothing
meanwhile. Admission and prefetching did the same with decoders and declarations, and queries ran on arrival.

**Fix.** Calls before an edit's turn are optional, and `RuleTimeBudget` omits them after 10 ms of rule time until the
event loop has yielded. After one slow call, a player's backlog gets no further early lease request. Queries run in 1 ms
slices, with players in turn.

**Cost.** Slow edits of one player acquire their leases one after another.

**Test.** `SlowRuleTest`, which counted up to 79 calls without a yield before the fix, and allows 3.
