# client-39: Six results of the TypeScript client differed from the Java SDK's

**Found by:** a model's comparison of the two SDKs, rule by rule.

| Symptom | Cause | Fix |
|---|---|---|
| An edit after a `notSent` one expected the block that the first would have placed | The prediction was removed only in a later microtask | It is removed within the call |
| A second `close` replaced a ban's reason, and one inside `onChange` recursed until the stack overflowed | `close` was not idempotent | It returns if the client is closed |
| An invalid `viewRadiusChunks` or `maxEditAgeMillis` failed only at the login, outside the caller's stack | Neither was checked | The constructor throws a `RangeError` |
| Nearby players stayed in view throughout an outage | Only a welcome removed them | A lost connection does too |
| A query beyond the queue was `rejected`, which means that a resend is useless | One status for all limits | It is `unavailable` |
| An accepted trade was not predicted, so its items could be spent again in the predicted view | `acceptTrade` had no prediction | It has one, once per offer |

The differences that remain are intended, and `docs/client.md` lists them.

**Test:** One for each row in `java-parity.test.ts`. All failed before the fix.
