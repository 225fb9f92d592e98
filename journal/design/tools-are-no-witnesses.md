# Tools are no witnesses

## Problem

`backup follow` and the console outlive a rollback of all disks, and then know a version and positions that no node has ([upgrade-2](../bugs/upgrade-2.md)).
A node must still never decode a message of a version that it has not stored. And nodes of 0.5.0 adopt whatever a tool announces.

## Options

| Option | Outcome |
|---|---|
| Nodes ignore a tool's version | Rejected. A wiped node would decode an addition that it may not store. |
| Nodes refuse a tool whose version is higher | Not enough. `backup follow` would never reach the log and learn of the rollback, and a repeated `cluster finalize` would not reach the nodes that lag. |
| A tool announces only what the peer has shown | Rejected. A server announces itself with its first response, so every connection would need another round trip. |
| A tool announces the highest version that it has ever encoded | Rejected. One addition would affect all later connections. |
| **A tool announces what each message needs, and nodes refuse what they lack** | Chosen. The codec's gate already reports each addition. Reads need none, so they work with both releases. |

For positions and placement versions, both sides changed: nodes ignore those of tools, and tools send none.

## What the first design missed

A tool kept the highest version that it had seen, and `backup follow` records that in its files. I expected it to exit at every rollback. But a finalization and a restart take no log position,
so in a run with an idle world it continued, and a restore of its later files would have been finalized. A tool's version now falls once most log replicas announce a lower one.
The log decides because a tool stays connected to all of its replicas, and every record has passed through it.
