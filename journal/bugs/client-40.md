# client-40: The Java SDK dropped a move just before a logout

**Found by:** a model's comparison of the two SDKs, rule by rule.

**Symptom:** After `moveTo` and `close` in one task, the gateway never got the move, and saved the position before it.

**Cause:** A move is sent by a later task, which found the client closed. The TypeScript client sends it within the call.

**Fix:** `close` first sends what the limits allow, unless an edit is queued. That edit stays `NOT_SENT`, and a move cannot overtake it.

**Test:** `WildhearthClientTest.sendsMoveThatDirectlyPrecedesLogout`, which failed before the fix.
