# client-64: the SDKs abandon logins that the servers would complete

**Found by** an independent, model-run tester, by reading, after one of 60 client processes had needed 114 s to reconnect in a run with 60,000 players.

**Cause.** The SDKs wait 5 s for a welcome, a worker 8 s for a login's leases, and a gateway 10 s. While logins take between 5 and 10 s, every attempt is abandoned, and adds load.

**Fix.** After a login has timed out, both SDKs wait twice as long, until the next welcome. The first timeout stays short, so that a hung gateway costs no more than before.

**Not shown.** That this caused the 114 s: that machine also lost 40% of its processor time, and the run was not repeated.

**Cost.** A second gateway that completes the handshake and then hangs costs 10 s instead of 5.

**Tests.** `WildhearthClientTest.waitsLongerForWelcomeAfterLoginTimeouts`, and its equivalent in `redirects.test.ts`.
