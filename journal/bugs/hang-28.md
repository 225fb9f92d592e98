# hang-28: a pause uses up a player's queries

A worker that was paused for 1 s during one query refused that player's queries for 48 s.

**Cause.** A query was charged for its rule's wall-clock time, without a limit. Edits already had two guards against that.

**Fix.** Both use `RuleTimeCharges`: a run counts up to 500 ms, and only as far as the player's previous slow run within 10 s lasted. Two long pauses within
10 s, each during a query of one player, can still cost that player 23 s. A lower bound on the debt would let a player repeat slow queries more often.

**Test.** `SlowRuleTest.chargesPlayerOnlyForRepeatedSlowQueries`.
