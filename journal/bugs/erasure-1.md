# erasure-1 and erasure-2: A restore brought erased players back

Found by an independent, model-run tester.

**Symptom.** erasure-1: a world was restored with `--no-later-erasures`. A second restore, of an older backup and with `--erasures` naming the
present directory, revived a player whom the first restored world had erased. erasure-2: `--erasures` with a host's export read
no players, and the restore succeeded.

**Cause.** The restored list claimed the backup's world, but had only the ids of other lists. And any directory with the world's identity counted as an empty list.

**Fix.** A restore reads `ErasedPlayers` from the restored point into the new list. `cluster init` writes a list, each full backup adds the world's
erasures to it, and a missing file is no list. One exception keeps backups of 0.5.0 restorable: an administrator's directory that has neither the list nor its lock file.

The same change closes an older gap, in which a pending player could log in between a restored cluster's start and `player sync-erasures`.
The restore now loads a permanent ban into each pending player's record. Setting the tombstone's flag instead would not work: writes to a tombstone are discarded,
so the erase rules and the destruction of the inventory would fail.

**Cost.** `cluster init` refuses a directory that lists erased players. A restore reads two more partitions, and one for each further 4,096 erased players. A backup from a read-only directory without a list needs `--erasures` or `--no-later-erasures`.

**Limits.** A copy of the administrator's directory has its own list, which learns of erasures from another copy only at its next backup or `player sync-erasures`.
Rules and commands see a pending player's data until the erasure runs.

**Tests.** `RestoredErasuresTest`, which runs random backups, erasures, finalizations, losses and restores, and `PlayerDataIT`.
