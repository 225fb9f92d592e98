# rule-30: No logout rule ran after a kick, a quit during the login, or an outage

Found by an independent, model-run tester. The game counted such a player as online until the next login.

| Case | Cause | Fix |
|---|---|---|
| Kick or ban | The new epoch superseded the gateway's logout. | If a ban or kick made the last epoch, the logout runs its rules without saving the position. |
| Quit during the login | The gateway sent a logout only after a welcome. | It sends `AbortLogin` (cluster version 3). |
| No worker answered for 3 s | The gateway dropped the logout with the connection's edits. | `PendingLogouts` resends it until it is answered. |

A logout under plug-ins without session rules also ended the session, so two login rules followed each other after a rollback. Such plug-ins now leave it open.
See [the design](../design/player-sessions.md).

**Cost.** During an outage, a gateway keeps one small request for each closed connection, and at most 32 for a player. The session marker grows from 1 to 9 bytes.

**Tests.** `SessionPropertyTest`, and `RuleReplacementTest.sessionOutlastsVersionWithoutSessionRules`.
