# rule-35: A query's reads grow with the square of its undeclared resources

Found by an independent, model-run tester, on real processes and without a fault. **Open.**

**Symptom.** During 200 unrelated edits a second, a query of 32 unchanged records made 211 reads instead of 34. The player is charged for them, and they count toward the timeout of 1 s.
The answers are right.

**Cause.** A store reports the position at which it has read, not that of the resource's last change. Each new copy therefore raises the position of the `QuerySnapshot`,
and all earlier copies are read again before the rule can ask for the next one.

**Options.** None was built.

| Option | Why not |
|---|---|
| Let the rule find its resources on outdated copies, and validate them once at the end | Linear, and needs no new format. But the rule would run on states that never existed. A loop over linked records could then exceed its time limit, and suspend the rule or its caller. It needs runs whose failures and timeouts are not counted. |
| Stores return the position of the last change | Exact, but rows do not hold that position, so it needs a new stored format. |
| Remember the resources of a query's last run | Does nothing for a first run or another payload. |

A rule that declares its resources avoids the repeated reads.

**Test.** `PlayerCommunicationTest.readsEachUndeclaredRecordFewTimesDuringUnrelatedEdits` is an expected failure: 16 records take 92 reads of stores. The same query on an idle log stays within the limit of 64.
