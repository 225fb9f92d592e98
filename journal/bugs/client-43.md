# client-43: TypeScript shared its position with the application

Found by the independent, model-run tester `w2`. An application that changed `client.position` and passed it to `moveTo` lost moves. Its edits were
rejected, or saved at a later position.

**Cause.** One object was the public position, the gateway's position, the origin of pending edits, and a field of the frame that `onFrame` receives.

**Fix.** The client keeps its own copy, and publishes another. A getter that copies would have broken `client.position.x++; client.moveTo(client.position)`.

**Test.** "shares no position object with the application" in `arguments.test.ts`, which failed before the fix.
