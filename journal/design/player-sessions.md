# Sessions: one edit for each rule, and a logout that outlives its socket

Testers found six bugs in login and logout rules (undo-48, undo-49, rule-28, rule-30, rule-31, rule-32). They had two causes: all rules of a login
shared one edit, and the gateway equated a session with a socket.

## One edit for each rule

| Option | Result |
|---|---|
| Keep one edit, and check the quotas after each rule | Not built. It fixes rule-28, but an edit has one rule id, so `undo --rule` stays wrong. |
| Commit the rules one by one, with the progress in the record | Not built. After a crash, half of a login would be saved, and a logout would have to know which half. |
| **Run all rules, roll them back, and apply their mutations again as separate edits of one batch** | Chosen. No format changes. |

The second application is needed because a commit does more than number a delta: it drops the state of removed machines and records installations, and
must see the resource as a store does after that delta. It also gives each teleport its own number.

## Which edits an undo reverts

Reverting the session marker with the edit would let a logout rule run again, but only if an undo reverted all edits of a login or none. A conflict or an
area selects a part. So an undo keeps these edits unless `--rule` names them. The cost: `world restore` keeps a login reward, and a key that a logout rule writes
is a kept write, which makes the undo skip earlier edits of that key.

## A login that its client abandons

| Option | Result |
|---|---|
| Resend the login until it is answered, then log out | Not built. During an outage, it would later disconnect the player's other device. |
| Watch the record for the new epoch | Not built. Two resumptions of one client write equal records, so a gateway could end the live one. |
| Send `AbortLogin` with the connection's id, and repeat it after 15 s | Built. With random routing the abort overtook the login, and the player stayed online until the repetition. |
| **`AbortLogin` also records the id, which fences the login** | Chosen. It needs no timer. |

The same id lets a worker recognize a login that is repeated because its reply was lost. That ran both kinds of rule a second time.

## Moves

A review proposed that every resumption by the same client continues the session. Then the rules of a reconnection would depend on whether the old gateway's logout
or the new login comes first. So only a move continues it, and both gateways say so: the new one because the login follows a standby, and the old one in its last save.
The second covers clients that follow no redirect, which a stopping or shedding gateway disconnects. If that save is slower than such a client's whole reconnection,
the move counts as a reconnection.

The old gateway sends the real logout 10 s later, and the move's login has superseded it by then. That costs one read of the record for each move, and a stopping gateway with
players exits 2 s later.
