# backup-30: Nodes that missed a deployment can date it (open)

Found by the independent, model-run tester `y4`, twice on real processes, as a regression of [backup-29](backup-29.md).

**Symptom.** `backup follow`, one lock replica and one worker were down during a deployment. When `backup follow` resumed, another replica and the other
worker were down. The deployment was dated 10 s late, at the first replica's return, and a restore to a time between had the previous jars. Edits were not affected.

**Cause.** A node records when it learns of a rollout. Of two replicas' times, the earlier can be from a lagging clock, and the later from a replica that was down.

**Attempts.** The minimum and the median have both been built, and each is wrong in one of those cases. The median stays, because backup-29 takes only one fault.
A fix needs nodes to record whether they were running at the rollout, which changes their stored records. That was not built.

**Test.** `ActivationReportsTest.selectsTimeOfOnlyNodeThatWasRunningAtTheRollout` is an expected failure.
