# client-18: The TypeScript client stopped reconnecting, or did so after closing

**Found by:** the model-run tester `browser`.

**Symptom:** It tried only a dead gateway while its last one had restarted. One token request that never settled ended
reconnection. A client closed in the callback of a redirect logged in again.

**Cause:** `GatewayList` dropped the current gateway. No timer ran during `fetchToken`. `startMove` compared two absent
connections and found them equal.

**Fix:** The last gateway ends each round of attempts. A token request is repeated every 10 s, and the first answer is used,
so a slow service still works. A move needs a connection.

**Test:** One for each symptom in `recovery.test.ts`.

The first fix leaked its retry timer after a rejected `fetchToken`, which opened a second connection 10 s later. The model-run tester
`membership-access` found that; "connects once after a failed token request" in `recovery.test.ts` covers it.
