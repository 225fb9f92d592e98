# access-1: a connection without views outlives its ban

**Found by.** The independent, model-run tester `access`.

**Symptom.** A client with `omit_views` that kept resending an answered edit could still query and show poses 15 s after a
ban, kick or later login.

**Cause.** The gateway dropped its subscription to the player record at ten edits a second, expecting a worker's reply to
report the new epoch. Duplicates and retried edits reach no worker.

**Fix.** The heuristic is gone: every connection keeps its subscription.

**Alternatives and cost.** Counting only completed edits would still have taken up to 2 s, against the promised 1 s. A client
without views that exceeds ten edits a second now costs one delta from a store per edit, which was not timed.

**Test.** `LoginTest.supersedesClientWithOmittedViewsThatResendsAnsweredEdit`. The bound of its neighbor fell from 2,200 to
200 ms, and the assertion that no subscription remains went with the heuristic.
