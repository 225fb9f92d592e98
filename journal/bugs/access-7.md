# access-7: guest ids, handshake floods, storage totals and altered backups

**Found by.** A model's review of the documented limits. No tester had reproduced it.

Each part was then tried on a cluster of 14 processes in 6 GiB, with default limits, on a shared 32-core machine.

## Guest ids: fixed

**Symptom.** A studio's issuer signed a token without permissions for guest 1. It logged in, and the guest's connection ended with `SUPERSEDED`.

**Cause.** Only the console knew the range.

**Fix.** `JwtVerifier` accepts the ids in `GuestIds` only from the built-in issuer, whatever another issuer's `player_ids` are.
On the cluster, guests 1 and 999 now get `UNAUTHENTICATED`, and the two adjacent ids log in.

**Test.** `TokenVerifierFactoryTest.acceptsGuestIdsOnlyFromBuiltInIssuer`.

## Handshake floods: fixed between addresses

**Symptom.** Connections that send a ClientHello and reconnect at the first response delayed logins from another address.
Each cell has the median and maximum login time over 15 s. The load average was 16-34 before and 59-66 after, but 81 before in the last row.

| Flood | Before, ms | After, ms |
|---|---|---|
| None | 42, 459 | 50, 612 |
| 1,000 connections from one address | 107, 254 | 44, 84 |
| 4,000 from one | 274, 368 | 42, 91 |
| 12,000 from one | 339, 1,378 | 60, 127 |
| 12,000 from 16 | 366, 2,371 | 59, 100 |
| 12,000 from the player's own address | 313, 507 | 668, 1,542; 15 of 27 attempts closed |

**Cause.** The backlog waited in the kernel's accept queue, which is FIFO. The gateway was fair only after it had accepted a socket.

**Fix.** The gateway accepts up to 256 sockets per event loop iteration. `HandshakeScheduler` queues them unread by address, and starts
four per iteration, round-robin. A started handshake holds no permit, so idle connections block nobody.

**Failed attempts.** Raising `maxMessagesPerRead` changed nothing until `respectMaybeMoreData` was off. The first version also logged a
warning for every reset of a queued socket, 6.8 MB in one run.

**Regression.** A full queue closed connections that the kernel would have delayed, which is the last row: a flood through the players' own proxy.
Bursts from one address are as before. All of 1,500 simultaneous
WebSocket upgrades succeed in 0.9-1.1 s, against 1.1-1.3 s. Of 3,000, the memory budget admits about 1,950 at the first attempt in both versions.

**Second fix.** No queued socket is closed. The queue may use the whole socket limit and a sixteenth of the heap, and beyond that
`AcceptThrottle` leaves connections in the kernel. These runs had 12,000 connections from the player's own address for 25 s, from another
flood program and at load averages of 112-171:

| Version | Failed logins | Median and maximum of the others, s |
|---|---|---|
| 0.2.0 | 0 of 18 | 1.0, 1.9 |
| First fix | 16 of 21 | 1.6, 4.2 |
| Second fix, three runs | 4 of 9; 0 of 7; 0 of 12 | 3.8, 9.9; 3.6, 9.2; 0.3, 8.2 |

The run with failures had the highest load. They were not traced, but the memory budget closes the newest handshake of an address that has
about 2,000 unfinished ones, in every version. A slower flood, which sent its ClientHello late, failed 6 of 12 logins with 0.2.0, and 24 of 34
with either fix. With the second fix, the faster flood from another address failed none of 40, at 0.2 s and 0.5 s.

**Cost.** A login waits behind the whole flood of its own address, of which the kernel used to drop a part. A flood beyond the queue delays
all addresses again. Before a handshake the gateway knows only the address, so only the proxy can separate a flood from its other clients.

**Tests.** `WebSocketServerTest.startsHandshakeBeforeBacklogOfAnotherAddress` and `upgradesConnectionBehindBacklogOfSameAddressAboveSocketLimit`,
which failed before the second fix; `HandshakeSchedulerTest` and `AcceptThrottleTest`.

## Floods through a proxy: fixed with the PROXY protocol

`ProxyHeaders` reads a header from each connection of `gateway.proxy_addresses`, with Netty's decoder, before the socket is queued under the client's address.
Through HAProxy 2.6, one address kept 4,000 handshakes unfinished for 12 s, while another made WebSocket upgrades. The runs alternated, at a load average of 170.

| HAProxy sends | Failed upgrades, two runs | Median of the others, ms |
|---|---|---|
| No header | 38 of 55; 30 of 52 | 51; 61 |
| Version 2 | 0 of 48; 0 of 46 | 51; 56 |

An optional header would let operators switch without a step per gateway, but a proxy that sends none would forward a client's forged one. So it is required.

**Cost.** One read takes the header with up to 2 KiB of the ClientHello, which a queued socket keeps. A flood beyond the queue still delays all addresses.

**Tests.** `WebSocketServerTest.takesSourceAddressFromProxyHeader`, `startsHandshakeBeforeBacklogOfAnotherClientOfTheProxy`, and three cases of refused connections.

## Storage totals: open

One account without permissions ran each workload for 60 s.

| Workload | Edits | Growth of one store's write-ahead log, with the audit trail | Growth of the compressed backup |
|---|---|---|---|
| Breaking and placing blocks at 13 blocks/s of travel | 4,699 saved | 356 KB | 12.1 KB |
| Offers to random unknown players, at the rate limit | 2,085 rejected | 237 KB | 1.7 KB |

The first extrapolates to 0.5 GB of writes and 17 MB of compressed world data a day. The audit trail has its own size limit, and built-in
rules store only in chunks and player records, whose sizes are bounded. So this did not threaten the service.
A plug-in that stores whatever a player sends is bounded only by the edit cost: 100 KiB/s, or 8.8 GB a day by calculation.
A total would need an owner for each stored byte, which is a new feature and a new format.

A counter of each player's net growth needs no owner, but is not built. Data that another player or a machine deletes, such as a settled auction, would never be refunded,
so every finite default would at last reject an honest player of a released plug-in. It therefore needs an operator's reset and an upgrade step, and a counter per area for machines.
`StorageQuotaTest` is the expected failure.

## Altered backups: fixed

With a replaced jar, `backup verify` and `backup restore` failed with `checksum mismatch`. After `SHA256SUMS` was rewritten too, both
succeeded and the worker ran the jar. That needs write access to a directory with mode 700, which no player has.

**Fix.** The administrator's credential signs `SHA256SUMS`, and a list beside each archived version of the plug-ins. A restore installs a jar, or reads a
cluster file from the backup, only with `--authority` or `--accept-unsigned`.

| Option | Outcome |
|---|---|
| A new Ed25519 key in the administrator's directory | Rejected. Upgraded clusters and read-only directories lack it, and its public half would be one more file to keep. |
| **The administrator's certificate, checked against `keys/ca.crt`** | Chosen. Every host and client has that file, so it outlives the cluster. |
| Relying on an archived version's name | Rejected. It is 64 bits of MD5, and the change file that names it is unsigned. |
| Signing the files as they lie in the output | Rejected. An export takes an hour, in which a jar could be replaced. Code is hashed in a private directory, and a restore hashes its own copy. |
| Signing change files too | Not done. They hold no code. |

**Tests.** `BackupTest.refusesJarThatWasReplacedWithItsChecksum`, `signsNoJarThatWasReplacedDuringExport` and `loadsClusterFileFromBackupOnlyIfItIsSigned`;
`ContinuousBackupTest.trustsArchivedPluginsOnlyWithTheirSignature`.
