# One property test for both SDKs

The TypeScript SDK runs in Node.js in lockstep with the Java simulator, which supplies its clock, timers and connections. So one scenario
and one oracle cover both SDKs against the production gateways and workers, and no result depends on real time.

The test found [client-33](../bugs/client-33.md) and [client-34](../bugs/client-34.md). To check its sensitivity, each fix was disabled in turn:

| Disabled fix | First failing seed, Java | TypeScript |
|---|---|---|
| client-27 | 0 | 0 |
| client-28 | 1 | 1 |
| client-29 and client-33 | 1 | 1 |
| client-30 | 2 | 2 |
| client-31 and client-34 | 1 | 1 |

Alone, client-31 failed Java's seed 1, and client-33 its seed 5 but none of six TypeScript seeds. Nine Java seeds passed without client-29 or client-34 alone.
The fix of client-33 makes one half of client-29's redundant. Its other half needs a walk of over 2,048 moves, which only `MovementCheckTest` has.
The movement check is deployed only before the first move, stalls last at most 8 s, and no player changes another's wall.
