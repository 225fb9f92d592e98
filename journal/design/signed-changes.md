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

## Left open

A backup without its newest files, or with an earlier list of erasures, is a state that once was true. Only a record outside the backup could expose it.
