# store-1: Edits were answered SAVED without running after a choice of branch

Found by the model-run tester `repair`.

**Symptom.** A player logged in on an old row, and the operator chose the other branch. Four later edits were `SAVED`, but
the census had 131 items instead of 431.

**Cause.** Both branches had the same epoch, from different clients. The worker compared only the epoch, and answered with
the other client's stored outcomes. A client that was ahead of the chosen record was asked to resend for ever.

**Fix.** An edit carries its client id, which the worker compares together with the epoch. The gateway ends a connection whose login or edits the chosen record lacks. A resumed client that is ahead of the chosen record is closed as
`SUPERSEDED`. Disconnecting alone would not do: a pending edit can reach a worker before the gateway hears of the choice.

**Cost.** Players whose session was discarded must log in with a new client. A
released Java client takes its sequence number only from its first login, so it cannot continue.

**Tests.** `ForkTest.savesNoEditOfClientThatLoggedInOnDiscardedBranch`, `closesClientThatIsAheadOfChosenRecord`.
