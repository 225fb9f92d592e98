# core-16: A running gateway kept the history that a rollback had lost

**Found by:** the model-run tester `reversal`.

**Symptom:** The log and the stores were rolled back by three edits. After `cluster accept-rollback`, a viewer kept the lost blocks
and got no new ones. The next edit of the player who had made them got no result, also after a restart of the gateway.

**Cause:** Nothing told a gateway of the rollback, so it kept its subscriptions' versions and its connections' sequence numbers. After
a restart it answered the client's next number with `RETRY` forever, because only a chosen branch counted as a reason for a gap.

**Fix:** The log publishes the position of the last accepted rollback, and a gateway treats it like a choice of a branch in every
partition. A gap before a resumed connection's first edit always ends that client with `SUPERSEDED`. Numbering its edits anew would
have hidden from the game that saved edits were lost.

**Tests:** `LogRollbackTest.runningGatewayDiscardsLostHistoryAfterAcceptedRollback` and `endsClientWhoseSavedEditsAreLost`. Both
failed before the fix.
