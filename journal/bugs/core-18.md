# core-18: An exception in the code around a rule ended the worker

Left open by the fix of core-1, and reproduced in the simulator. One trigger needs no injected fault: a rule throws an exception
whose `getMessage` throws.

**Cause.** Only the calls of a rule were guarded. Any other exception for an edit terminated the node, and nothing kept
the resend from the next worker.

**Fix.** The engine rejects an edit whose exception cannot be read. Any other exception in the admission, dispatch or expiry of
an edit replaces the session, because the cache may hold part of the edit. The worker remembers the edit for a minute, and
refuses its next attempt with `internal error in the worker`. A query is rejected at once. A simulation fails if a worker has
caught such an exception.

**Failed attempt.** The first key of a machine step held the `Machine`, which differs after each load. One machine then caused
232 exceptions in 20 s.

**Cost and limits.** A resend can reach each worker once, and costs each its session. A step that keeps failing does so again
after a minute. Exceptions in the loading of resources and in commit callbacks still terminate the node.

**Test.** `UnexpectedExceptionTest`. `RequestLimitTest` now also runs machine steps, block updates, interceptors, queries, spawn
rules and undo steps around each limit; those found no further bug.
