# Foreign data directories

## Problem

Raft identifies an entry by index and term, which mean nothing across worlds. A replica on another world's directory with a
longer log won the election. A store checked its world, but only after opening, and so migrating, the database. Neither
noticed a directory of the other role.

## New files

The identity is in the header of every segment and snapshot. A separate file was rejected for replicas: it misses a single
foreign snapshot, and a partial copy can omit it. Stores name their world in the name of an empty file, so a flipped bit
cannot make a store foreign. Without that file the identity row is read through a read-only open, and only if the logs are
intact, because RocksDB's reader can loop on damage.

## Directories of the release

They name no world, and the foreign one may be present at the first start.

| Option | Result |
|---|---|
| Stamp whatever is there | The foreign directory becomes ours, and wins. |
| Ask the operator | A manual step for every upgrade, with no evidence to decide on. |
| Let the first leader stamp | The longest log leads, which is the foreign one. |
| Compare entries before joining (chosen) | Equal index and term with different contents proves two worlds. A match with a majority proves one. |

Entries that a snapshot covers count too while their segment exists. Otherwise a replica that had just taken a snapshot
would have nothing to compare.

A log that is behind and shares no index with the others cannot be judged. Refusing it would block the start of a group
after an upgrade because one replica had been down, and would make an old disk image need an operator. It is renamed and
kept instead. A foreign log that is that much shorter gets the same treatment; it loses nothing, and harms nobody.

Two wrong guesses:

- One matching entry was first meant to suffice. Entries such as the start of an epoch are equal in all worlds, so a conflict
  overrides any match. The first test had two worlds with byte-identical commands and no nonce left in the log, and the
  foreign directory was not refused. Its worlds now get different commands; identical histories remain indistinguishable.
- A log with only an installed snapshot was refused as unrelated. It has no entries, so it is set aside.

With two worlds created by the release's own build, the foreign log replica exited at the first start after the upgrade with
its files unchanged, the others adopted theirs, and the cluster served once the right directory was back.

The first build with cluster version 2 broke this. A replica must hear its peers to judge its log, and their announcement
wrote `cluster-version-active-2` into the foreign directory, which would have activated that version in its own world.
Deleting the file at the refusal would miss a crash before it, so the version now stays in memory until the adoption ends.

A majority of directories from one other world outvotes the rest.

## Tests

| Row | Tests |
|---|---|
| A1 | `IdentityTest`, `RandomFaultTest`, `ReleasedWorldIT.refusesReleasedDirectoriesOfAnotherWorld`, `TransportTest.refusesClientOfAnotherWorldWithTheSameAuthority` |
