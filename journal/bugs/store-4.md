# store-4: One wrong row reached edits, views and audit reads

Found by the model-run tester `repair`.

**Symptom.** One of three stores had an old row of a chest, with valid checksums. A player took ten items that the chest no
longer held, the edit was `SAVED`, and the partition stopped as forked.

**Cause.** Workers, gateways, audit scans, the continuous backup and censuses used the first copy that answered. Only the
daily comparison checked a copy.

**Fix.** Every read needs a majority of the copies that count.

- A worker takes the content from one store and a digest from another. The result has the lower of their positions, because
  an old row matches a copy that lags.
- Copies of a changing resource rarely answer at one version. A repeated read names a position ahead of all of them, at
  which each answers. It also decodes the blocks, because copies compact independently.
- A gateway holds each snapshot, and the deltas behind it, until a second copy confirms it. A resumed subscription delivers
  deltas at once, but its watermark waits for that confirmation.
- Audit pages are voted on record by record, with the client that full backups and censuses now share.
- A client requests a comparison only once all copies have voted. With two voters, that would stop the partition.

With two copies per partition, one is used alone while the other does not answer. A majority of two would have made every
restart of a store an outage.

**Failed attempts.** The first version let a resumed subscription's watermark advance before its confirmation, so that it
claimed an edit that the view lacked. It also let a rebuilt copy vote beside its source in audit reads.

**Cost.** Stores serve each read twice, and compute unstored terrain twice. A snapshot takes one more round trip. With two of a
partition's three stores down, it can no longer be read; edits used to continue until the retention budget was used.

**Tests.** `WrongRowTest`, `MajorityReadTest` and `MajorityAuditTest`. The simulator's `WRONG_ROW` fault now alters, reverts and
deletes rows that players use. Commit edf471c5 passed 2,000 seeds from 104,000,000 with 372 such faults, in which reads met
285 mismatches and no partition stayed stopped.

The scripts of store-1, store-2, store-3 and store-6 need a fork, which no longer forms. They held at commit 66f86f93.
`ForkTest` still forks, by hiding the stopped stores from workers and gateways.
