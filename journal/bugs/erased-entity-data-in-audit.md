# `audit` showed an erased player's entity data

A player named an unowned entity, which then crossed two chunk borders. After the erasure, whose rule cleared that key, `audit` still printed the name
twice for the middle chunk. No release had the bug.

**Cause.** `WithheldValues` identified a value by its chunk, and read only the trails of the chunks in the result. A crossing repeats all of an entity's data
in the next chunk, and its author is the entity's owner, or nobody. A chunk that neither the player nor the erasure had changed had no write to match.

| Option | Outcome |
|---|---|
| Withhold all entity data in crossings | Rejected. Another player's edit in the middle chunk would still show the value as `previous`. |
| Match the key and the bytes in any resource | Rejected. It scans the whole trail for each search, and withholds common values, such as full health. |
| **Identify the value by the entity's id** | Chosen. The audit filter already selects an entity's deltas in all chunks. |

**Fix.** Entity data is keyed by the id, which each delta names in an arrival, a departure or a version. Chunks' versions do not order an entity's
deltas, so an erasure now covers the entries up to its log position.

**Test.** `PlayerDataIT.erasesPlayerFromEveryReaderAndFromRestoredBackups` moves an entity through a chunk, with one value that the player wrote, and one that only
the erase rule identifies. It failed before the fix.
