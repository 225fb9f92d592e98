# client-11: Ordinary failures stopped the TypeScript client

**Found by:** the model-run testers `clients` and `views`.

**Symptom:** A coordinate of -1 blocked all edits or closed the client. Closed containers were reopened until
`LIMIT_EXCEEDED`. A handshake timeout with the `ws` package was an uncaught exception, and a throwing `writeValue` closed the
client. Blocks of plug-ins were not predicted.

**Cause:** Arguments were first encoded inside the send loop. The welcome reopened every listed container. `close` removed
the error listener. Only rejected promises were caught. Predictions ignored `Content`.

**Fix:** An action that cannot be encoded is `notSent`, and a container outside the world is closed locally. Only open
containers are reopened. A closed socket keeps an error listener, synchronous storage errors are caught, and `content.ts`
supplies block properties.

**Test:** One for each symptom, in `arguments.test.ts`, `recovery.test.ts` and `prediction.test.ts`.
