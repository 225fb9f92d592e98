# The console's connection to the cluster

These options were compared by reasoning. Only the chosen ones were built, and their cost to a loaded cluster was not
measured.

## Reaching a gateway from a browser

Gateways present a certificate from the cluster's own authority, which a browser refuses.

| Option | Consequence |
|---|---|
| Import the authority into the browser | A manual step, after which that authority can sign for any site |
| A plain-text port on gateways | A second listener on every production gateway |
| Decode and forward frames in the console | A second WebSocket implementation, with its own limits and queues |
| Tunnel bytes, adding only TLS (chosen) | The page uses the public protocol end to end, and TCP gives the backpressure |

The access key is a bearer header, because a cookie for 127.0.0.1 would go to every other port of that host.

## Terrain and leases

Subscribing to visible chunks would send the console every edit in a town. Polling costs the same at any edit rate: one
read of a chunk's state a second, and its terrain only if the block version changed. Wider views sample the generator's
height function and read nothing, so 6,325 x 6,325 chunks take 16 tiles; the browser test asserts that count.

Placement is only a routing hint, so coloring chunks by it would hide the handovers that an operator wants to see. The
single-lease query opens a connection per call, so the lock service got a query for up to 2,048 leases.

The first version tinted every area by its worker. At 512 x 512 chunks, that mosaic hid the terrain and the few busy
areas, so idle areas now fade as the view widens.

## A click that the inventory displaced

The browser test once waited in vain for "Get starter items: saved". That button was below the inventory, whose slots appear after the login and moved it by 145 px.
If that happened between the press and the release, the click was lost. With a 40 ms click soon after joining, on a busy machine, 3 of 130 were lost. With the button above the inventory, none of 132 was.
