# client-13: A large chunk never loaded on a slow link

**Found by:** the model-run tester `clients`.

**Symptom:** With a 76 KB chunk at 8,000 bytes/s, both SDKs reconnected again and again, and loaded no chunk.

**Cause:** Only a complete message reset the silence timeout.

**Fix:** The Java transport reports every socket read that has no WebSocket ping. A browser reports no partial message, so
after a timeout the TypeScript client requests messages of at most 8 KiB and joins fragments.

**Cost:** The TypeScript client reconnects once first, and needs a link that carries 8 KiB within 5 s.

**Test:** `ClientRuntimeTest.receivesMessageThatTakesLongerThanSilenceTimeout`, and "loads a chunk in fragments after a
connection was silent" in `recovery.test.ts`.
