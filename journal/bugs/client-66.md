# client-66: Later calls overtake `submitAsync` and `queryAsync`

Found by an independent, model-run tester, on real processes and without a fault.

**Symptom.** In one callback, a Java program placed a block with `submitAsync` and broke it with `submit`. The break ran first and was rejected, so the block stayed.
A `moveTo` after `submitAsync` had the edit judged from the later position.

**Cause.** Both methods always became a task of the scheduler, also on its own thread, while `submit` and `moveTo` act at once.
A query had a second gap: moves are sent together at the end of a task, so the position between two of them never reached the gateway.

**Fix.** `CallSequencer` runs such a call at once if `Scheduler.isCurrentThread` says so, as `ClientLoop` does. An application's own scheduler need not implement that method:
`submit`, `moveTo` and each received frame first run the calls that the same thread has deferred. `moveTo` also sends the waiting queries.
A refusal is still reported in a later task, or a program that retries in the future's callback would recurse without a bound.

Running all deferred calls there was the first idea, and is wrong. If another thread posts a `moveTo` and then calls `submitAsync`, the edit would overtake that move.

The SDK's other tasks (the start, a flush, a lookup in the chunk cache) do not take a position or a number. The TypeScript SDK defers no call.

**Cost.** A move that follows a query in one task takes a frame of its own.

**Test.** `CallOrderTest` makes random calls with both kinds of scheduler. Without the fix, the first seed's edits arrive in another order and from other positions.
