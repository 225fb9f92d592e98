# Exceptions of rules and access

The documents of 0.2.0 made 44 exceptions to their promises, which a model-run tester numbered. Each was checked against
the code for a wrong result, a loss or a leak under default settings. This file has X24, X25 and X27 to X35.

| Id | Exception | Verdict |
|---|---|---|
| X24 | A flood of handshakes delayed all logins. | Fixed between addresses with [access-7](../bugs/access-7.md). |
| X24 | Behind a proxy, all clients share one address. | A flood delays or fails login attempts, which is no wrong result. Before a handshake the gateway knows nothing else of a client. |
| X25 | Blocks and shared chests have no total for a player. | No wrong result. They are bounded in rate and for each chunk; the measured growth is 17 MB a day. |
| X25 | Neither have custom data, named records, block updates and what machines install. | Open as [access-7](../bugs/access-7.md). It takes a plug-in that stores whatever a player sends. A fix is possible, but needs an owner for each stored byte. |
| X27 | An expired or revoked token kept its connection. | Fixed with [access-2](../bugs/access-2.md). It ends within 2 s of its key's removal, or 60 s after its expiry. |
| X27 | A leaked node key is valid until the authority is replaced and nodes restart. | No leak by the system. That procedure is the revocation, and a rolling restart stops no edit. |
| X28 | An issuer in the short form signs for every player and permission. | No issuer is trusted by default. The operator grants this, and the long form restricts it. [access-7](../bugs/access-7.md) removed the guests' ids. |
| X28 | Whether a player has ever logged in is public. | It stays, and is documented as public. A player learns one bit about an id. Hiding it is possible, but would report an offer to a mistyped id as saved. |
| X29 | The movement check is off by default, and ignores gravity and poses. | No wrong result: no promise covers walls, flight or poses. Speed and reach are always checked. |
| X30 | One timeout rejected a rule for all players. | Fixed with [access-4](../bugs/access-4.md), [access-9](../bugs/access-9.md), [access-10](../bugs/access-10.md) and [access-11](../bugs/access-11.md). A rule that retains the memory with which it has exhausted the heap stays suspended ([rule-20](../bugs/rule-20.md)). |
| X31 | Plug-ins are trusted: `getContainer` checks nothing, and an unknown player id creates a record. | No wrong result: the engine does what the rule asks, and conserves items. `openContainer` and `hasPlayer` check. |
| X31 | The terrain generator has no timeout, and is checked on 16 chunks. | No complete check is possible, because whether code terminates or equals other code is undecidable. A timeout could be added; a generator that loops stalls loads, and changes no data. Reads need a majority of equal copies. |
| X32 | Messages can be lost. | No loss of saved data. A message is defined as sent at most once, to whoever is online. |
| X32 | Two record names with one hash cannot coexist. | No wrong result: the second creation is rejected with that reason, and a lookup compares the name. |
| X32 | A removed record leaves its version. | Intended: a new record of that name must not repeat a version. No rule or client can read it. |
| X33 | The deployed plug-ins were lost with the workers' disks. | Fixed with [rule-8](../bugs/rule-8.md) and [rule-19](../bugs/rule-19.md). |
| X34 | A stopped worker blocks edits during a rollout until its session expires. | A delay of one session term. Going on earlier would let two versions run. |
| X34 | Its batch of the old version could be saved after the new one's. | Fixed with [rule-17](../bugs/rule-17.md). |
| X34 | A rollback converts no data. | No fix is possible: only the plug-in knows its formats. |
| X35 | A backup is neither encrypted nor signed. | Open as [access-7](../bugs/access-7.md). No player reaches it: its directory is readable only by its owner, who also holds the cluster's keys. |
| X35 | A restored world has no audit trail of earlier edits. | No wrong result, and no loss of world data. Those edits cannot be audited or undone there. |
