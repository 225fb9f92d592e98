# client-18: The TypeScript client stopped reconnecting, or did so after closing

**Found by:** the model-run tester `browser`.

**Symptom:** It tried only a dead gateway while its last one had restarted. One token request that never settled ended
reconnection. A client closed in the callback of a redirect logged in again.

**Cause:** `GatewayList` dropped the current gateway. No timer ran during `fetchToken`. `startMove` compared two absent
connections and found them equal.

**Fix:** The last gateway ends each round of attempts. A token request is repeated every 10 s, and the first answer is used,
so a slow service still works. A move needs a connection.

**Test:** One for each symptom in `recovery.test.ts`.
