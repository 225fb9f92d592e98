# Erasing a player

## Problem

A studio's trial could neither hand over nor delete one player's data, and `audit` printed a stored email address. The data is in the
player record, in plug-ins' records and chunks, in three copies of the audit trail, and in every backup. Item totals must stay exact.

No option below was benchmarked, because none is on a hot path. An ordinary edit pays one type check for each mutation, and a store one comparison for each delta.

## Decisions

| Question | Options | Choice |
|---|---|---|
| May the id log in again? | A new life needs a position in every reader: "hide before, show after". A final tombstone needs a set of ids. | Final. The request is then idempotent, so it needs no expected epoch, and a delayed copy is harmless. |
| The audit trail | Rewriting blocks on each store breaks the digests between copies, replay from a peer, continuous backups and item tracing. A key for each player changes every delta's format, and needs a key service. Filtering in the readers changes no stored byte. | Filter in the readers. The bytes leave with retention. |
| How readers know the ids | Reading each author's record costs one read for each author. A list is one read for each 4,096 erasures. | A paged list, counted in the record of player 0, which every undo already reads. |
| Rules that write to a tombstone | Rejecting blocks a machine that serves everyone, such as the auction's settlement. Accepting stores data again. | Data is discarded. The inventory has no room, which every rule must already handle. |
| Undo of the player's edits | Skipping all leaves a griefer's damage for good. Reverting all restores an old email address. | Skip only those that restore data. The step checks that under the author's lease, so it also covers an erasure during the undo. |
| Export of plug-ins' data | A second hook can disagree with the first. | Run the erase rules, report what they overwrote, and roll back. |
| Restores | Clearing records while loading runs no erase rule, and destroys the index that the rules need. | A list beside the cluster, written before the request. The restored cluster runs real erasures. |

## What the first design missed

- The erasure's own old values would have copied the data into the audit trail for another 30 days. It now records empty ones. It cannot omit them: an undo
  counts only a write with an old value as a later change.
- A store appends deltas to a large resource's rows, so the replaced value would have stayed in a live row, and reached every rebuilt copy. An erasure forces a rewrite.
- Others' audit entries repeat the player's values as `previous`. `WithheldValues` finds those with a second scan, only in a world with an erasure.
- The auction first destroyed a delivery if `hasPlayer` was false, which also holds for a player who never logged in. Its test lost 4,200 items. Hence `isPlayerErased`.
- A restore could ask the source cluster for its list. The backup names that directory, and opening one loads its terrain jar, so an unsigned backup could have run code.
  The restore reads only two text files there.

## Left open

- Between the start of a restored cluster and its pending erasures, the players exist. The new keys refuse all old tokens. On several hosts the operator must run the command.
- A backup of 0.4.0 or earlier names no directory. Refusing it would break the documented restore of every old backup.
- Nothing indexes containers, machines or entities by owner, so they stay.
