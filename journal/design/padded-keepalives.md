# Links that drop only large packets

**Problem.** An MTU black hole passes heartbeats and stops data ([hang-44](../bugs/hang-44.md)). Every failure detector that uses a
connection of its own then reports health: Raft's second connection, the partition map's connection by which replicas rank themselves,
and the idle connections between followers.

| Option | Result |
|---|---|
| The leader steps down when its commit index stalls for 3 s | Not built. Slow disks and a large append on a slow link stall it too, and must cause no election. |
| The leader steps down when, besides, the append connections of a majority have closed without progress | Kept. The transport closes a connection only if no byte arrives. Alone, it left 11 of 40 seeds of `BlackHoleTest` failing. |
| Rank replicas by every connection that a worker needs | Not built. It repairs one detector, and each further protocol would need the same. |
| Every connection sends a full TCP segment at its start and every 4 s | Kept. With it, 40 of 40 seeds pass. |

The padding turns a partial failure into a complete one, which the cluster already survives and its status already reports. It is a run of
ordinary empty pings, so nodes of 0.5.0 accept it and it needs no cluster version. Its size is the socket's segment size, so jumbo frames are covered.

The Raft rule stays for links that pass the padding but no append, such as a proxy that stalls. A leader that steps down for it has the longest
log, and would win the next election. It therefore campaigns four election timeouts late, until a later entry has committed. That changes
only when a replica campaigns, and no rule of voting or commitment.

**Cost.** 365 bytes a second on each connection and in each direction with Ethernet's MTU, and about 2,250 with jumbo frames. If every link of a cluster drops
large packets, small edits no longer get through either. A black hole stops edits for up to about 10 s, the padding's period plus the keepalive's timeout.

**Limit.** The simulator models the padding with the transport's constants. Only `TransportTest` and runs with a packet filter exercise the real one.
