# Named records, queries, messages and plug-in rollouts

A studio could keep no item outside a chunk or player, could tell a player only a rejection, and saw 36 of 160 edits fail while
workers restarted with a new jar. The rejected options below were reasoned about, not built.

| Decision | Rejected | Why |
|---|---|---|
| A record's id is 61 bits of its name's SHA-256, with bit 62 set | A name directory; negative ids | A directory is a hot resource. Stores order keys as non-negative numbers. No lock, log, store or backup code had to change. |
| Names are reserved custom data | New mutations | The audit trail and the checker already handle custom data. |
| A reply is a mutation of its own | A field of `Outcome` | Player records and edits without a reply keep their encoding. |
| A query reads stores until the copies' ranges of validity share a position | Leases | A lease commits a fence, and takes the resource from its writer. The price is a decoding per read, and no answer if two resources change faster than a read. |
| Workers send each message to all gateways, which limit the rates | Limits on workers | A sender's edits reach any worker, so only a gateway sees the whole rate. |
| The lock service holds the version and a barrier over its sessions | A pause driven by the command; new sessions as acknowledgements; jars in the world | The command can die mid-way. New sessions drop all caches. Workers would depend on one partition to start. |
| The rollout travels in placement updates | A protocol of its own | No further connections, and `lastSessionId` tells a new session when its view is recent enough. |

The first version of `RolloutFollower` read the rollout only while it had a session. A worker that lacked the jars gives up its
session, so it would have missed the next deployment. It now follows the rollout regardless.

## Measurements

`microbenchmarks/run.sh NamedRecord -wi 2 -i 3` at c4b8e479, at idle priority on a shared machine with a load average of 50 to 65.
The error mostly exceeds the mean, so these are orders of magnitude. They cover the engine only, without network or log.

| Operation | Small | Large | Large input |
|---|---|---|---|
| Move an item into a record and back | 14 µs | 10 µs | 10,000 containers |
| Decode a record | 0.7 µs | 14 ms | 10,000 containers |
| Query | 3 µs | 40 µs | 32 KiB reply |
| Messages | 0.2 µs | 65 µs | 64 of 1 KiB |
| Public state | 0.6 µs | 1.3 µs | 128 bytes |
| Reply | 0.04 µs | 1.8 µs | 1 KiB |

Decoding dominates a query of a large record, so a query is charged for its bytes. In the simulator, with 3 workers, the first edit
of a new version is saved under 300 ms after the activation. The pause under real load has not been measured.
