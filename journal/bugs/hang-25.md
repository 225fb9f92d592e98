# hang-25, hang-26 and gateway-1: a gateway's sockets

**hang-25.** With 512 open files, a login wave took every descriptor, and `/health` stopped answering. The socket limit came from
`max_connections` alone. A gateway now reserves 96 descriptors, and 6 for each node, beyond those open at its start, and fits its limits into the rest.

With 512 files, 12 nodes and 900 clients of the 0.3.0 SDK, it admitted 139 players. In 45 samples over as many seconds it had at most 317 descriptors open,
`/health` always answered 200, and status said that edits were being saved. The reserve is generous for so low a limit; at 20,000 files it is 1%.
Refusing to start was rejected, because it would stop installations that work. The messages that asked whether the disk is full now only give the cause.

**hang-26.** A full gateway refused a connection before reading its token, so a player whose dead connection still counted could not replace it.
The check now follows the token. A player who has a connection always gets in, and one who resumes may use a reserve of 16 plus a sixteenth.
If more than that many are away at once while new players take their slots, the rest must use another gateway or wait.

**gateway-1.** `AcceptThrottle` listened for a socket's close from its initializer, which Netty skips if the registration fails. It now does so
right after passing the socket on.
