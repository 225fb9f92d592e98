# client-26: Three hangs of the TypeScript client at login

**Found by:** the model-run tester `sdk`.

**Symptom:** A `fetchToken` that threw ended reconnection. An edit made outside the world before the first login blocked all
edits. With a round trip of 2.2 s no login succeeded.

**Cause:** Only a rejected promise was caught. The edit's origin was clamped before the world's size was known. TLS,
WebSocket and login shared one timeout of 5 s.

**Fix:** Synchronous exceptions are caught, and the welcome clamps positions again. The timeout restarts with the `Hello`,
and is 10 s after a login has timed out.

**Cost:** Each further unresponsive gateway delays a login by 10 s instead of 5 s.

**Test:** Two in `recovery.test.ts`, and one in `arguments.test.ts`.
