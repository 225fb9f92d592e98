# client-53: clients retried only a removed gateway

After a gateway was added and the original removed 40 s later, 20 of 40 Java clients never came back. Addresses were sent only in `Welcome`.
The other 20 had been redirected, and so had a second one.

| Way to keep a stale list | Fix |
|---|---|
| The list changes during a connection | `ServerFrame.gateway_addresses`, checked each second |
| A gateway is removed and stopped within that second | Its `Disconnect` carries the list |
| A gateway that has left its own cluster file no longer recognized its address, and revealed nothing | It keeps its last address |
| A `Welcome` without addresses erased the learned ones | An empty list changes nothing |
| A client waits in the login queue, or is redirected before any `Welcome` | The list accompanies the position or the redirect |

Given gateways that are not listed are tried last, but never dropped: one may be a load balancer.
Two of `GatewayChangeTest`'s four cases fail if the gateway announces no change. SDKs up to 0.3.0 ignore the new field.

client-54 was fixed with it. The Java SDK used only one address family, and chose by a failure count that two concurrent failures advanced
back to the same address. It now avoids a set of failed addresses. Nodes still use a name's first address, which is also the one that its node binds.
