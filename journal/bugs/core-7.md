# core-7: An edit that encoded to over 15 MiB never got a result

Found by the independent, model-run testers `core` and `rules`. Removing large records, or overwriting large block data,
left the edit and its player's later edits unanswered. The log refused 136 to 226 batches in each of four cases.

**Cause.** The 4 MiB limit counts neither block data nor old values, although both go to the log. A refused batch
becomes `RETRY`, so the edit ran again without end.

**Fix.** `WorkingSet` also adds up a bound on each mutation and its inverse, and rejects the run above 13 MiB. Every
kind of rule passes through it. The 4 MiB count is unchanged.

**Cost.** An edit between 13 and 15 MiB, which could be saved before, is rejected.

**Test.** `RequestLimitTest.rejectsEditWhoseOldValuesExceedBatchLimit` and `rejectsEditWhoseBlockDataExceedsBatchLimit`.
