# Searching the audit trail by time

## Problem

`audit --since 5m`, and an undo of the last minutes, read each partition's whole trail on two copies. A store scans about 2.5 million deltas a second (one profile of a trail of 75 s),
so each hour of the standard load adds over a minute on three stores, until the trail fills a tenth of their volumes. This was computed; no trail that long was searched.

On small inputs, `audit`, `inspect` and `world census` each took 2 to 3 s on a busy machine, nearly all of it the command's start-up. A census of 124,000 chunks took 3.1 s.

## Options

Records carry their workers' times, which need not ascend, so a binary search could miss matches.

| Option | Outcome |
|---|---|
| The times of the retention's segments | Rejected. They count a store's running time, and a segment is a sixteenth of the trail. |
| The log's arrival times | Rejected. It keeps 36 hours, and a worker's time may be later than its batch's arrival. |
| The running maximum at some positions | Rejected. One batch from a clock that is ahead would disable it for good. |
| An index table | Rejected. Rebuilds, repairs and retention would each have to maintain it. |
| **The maximum of each range of positions, in the partition's header, with ranges that grow with their age** | Chosen. About 25 ranges are written, copied and checksummed with the header. |

A search reads at most twice the positions since its start. `--until` skips nothing, because the probe for deleted records relies on reading the oldest ones.

## Limits

- A copy with unconfirmed records from a peer does not use its index. Once they are confirmed it does, although the index itself was not compared.
- A record that is corrected later does not change the index. That copy may then omit it, and is outvoted.

`TimeIndexTest` checks unordered times, the bound, and trails of earlier formats.
