# client-69: Behind a balancer on a gateway's player port, some logins take over 30 s

Found by an independent, model-run tester, on real processes. **Open.**

**Symptom.** Only a balancer was public, under the gateways' name and on the first gateway's port. Four and six of 24 logins took 31 to 34 s. On another port, all took 1 s.

**Cause.** `GatewayDirectory.isRedirectable` takes a client for a direct one if it dialed the gateway's own `host:port`. That gateway then redirects it to the
balancer's other ports and lists them, and the client spends a handshake timeout on each.

**Options.** None was built.

| Option | Why not |
|---|---|
| Count no connection from `proxy_addresses` as direct | Right, but the tester's balancer sends no PROXY header. |
| Redirect nobody if gateways share a host name | Several gateways on one public machine look the same. |
| After a failed redirect, the SDKs return to the gateway that sent it | Leaves one timeout of 10 s, and the listed ports still delay reconnections. The most promising start, together with the first. |

With `gateway.redirects: none`, gateways reveal no address. [Load balancers](../../docs/load-balancers.md) now names that setting, which is no fix.

**Test.** `balancer.test.ts` is an expected failure.
