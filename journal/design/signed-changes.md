# Signing a continuous backup

## Problem

Only code was signed ([access-18](../bugs/access-18.md)). Release 0.5.0 must still read the backups of a cluster that is not finalized, and this release must restore those of 0.5.0.
No option was benchmarked: a change file is written every 10 s.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where a change file's signature goes | A second file can be copied without the first. A field in the header breaks 0.5.0. | Further ZIP entries, which 0.5.0 ignores. |
| What is hashed | A digest of the whole file needs a first pass, after which the file could change. | The header and each page, as they are read. The list of page digests is read again for each partition, so a day's files need little memory. |
| A stripped signature | Requiring signatures from cluster version 3 protects nothing before the finalization. 0.5.0 refuses a new field in the manifest. | A file in the full backup's signed list. |
| Unsigned files after a backup of 0.5.0 | A refusal breaks every restore in the week after an upgrade. | A warning with their number. |
| The order of files | A hash chain conflicts with gaps that are filled later, and with ranges that are saved again. | The signature has the file's name and the log's incarnations. Ranges already expose a missing file with edits, and the next file's first rollout exposes one with a deployment. |
| `backup load` | An option can be forgotten, and hosts have only the new authority. Pinning digests would break a load that continues from a newer full backup. | The restore writes its authorities beside each pending store. |

## What the first design missed

- `--time` also reads files outside the restored chain. Those that decided are verified too, and a fingerprint detects a replacement between two reads.
- `backup follow` adds to the list of erasures that it finds, so it would have signed a planted id. It signs only the cluster's ids, and those that it has signed before.
- A resumed full backup hashed the partitions that it found, and the census covers only items. Each partition now has a signed record of its digest.

## What a second tester found

| Alteration | Cause | Fix |
|---|---|---|
| One unsigned file added any edit. | Files were selected by their name, but exempted from the signature by their header. | The two must have the same end position. |
| An id in `erasures.json` erased a player without a warning. | The selected full backup decided whether the list needs a signature, and the writer can select one of 0.5.0. | Any newer full backup, or a signed last change file, requires it. Otherwise the restore warns, and names the unconfirmed ids. |
| An earlier `erasures.signed` revived players at an unchanged end time. | Nothing dated the list. | The restore also reads the erased players from the signed world at each timeline's end, and prints that time. |

The list's digest in each change file was rejected: a copy that runs during an erasure could have a newer change file than list, and would be refused.
Reading the world needs no new format. It replays one partition, and one more for each 4,096 erased players.

## Left open

A backup without its newest files is a state that once was true. So is, to all appearances, a full backup of 0.5.0 with only unsigned files after it.
Only a record outside the backup could expose either, so the restore prints its end time, and warns of each kind of unsigned file.
