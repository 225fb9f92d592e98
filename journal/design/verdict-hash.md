# Verdicts across releases and replicas (A21), and heap budgets (A6)

## Replay with the original verdicts

Each replica replays from its own last snapshot. If a release changes a rule or a constant, such as the page size that decides
truncation, a replica that replays an entry gets another verdict than one whose snapshot already includes it. Nothing noticed.
The fault was inferred, so there was nothing to reproduce on 0.1.0.

| Option | Outcome |
|---|---|
| A rules version in the replicated state, raised by a command | Not built. No rule has changed yet, so it would be code without a use. A new command tag does the same when needed. |
| Snapshot before each upgrade | Rejected: a crash or a skipped step defeats it. |
| Freeze released commands, and pin a long log's verdicts in a test | Chosen. |

`ReleasedVerdictsTest` was recorded while the state machines were still those of 0.1.0. It pins the command bytes and a hash of each
verdict, for 40,000 log commands and 20,000 lock commands. To see whether it can fail, eight constants of the log were changed one at a
time: the page size, the hard limit factor, both truncation thresholds, the floor and bucket counts, the sweep step and the tombstone
count. All eight were caught. A first run also "caught" the unchanged code, because of a stale build, so keep that control.

## Comparing replicas

| Option | Outcome |
|---|---|
| A digest of the whole snapshot at a marker | Finds every difference, but costs the size of the state, up to 1 GiB, so it could run only every few minutes. An odd follower would feed stores meanwhile. |
| A hash of each block of entries, not stored | Needs no format change, but a restart after a snapshot forgets the difference. |
| A rolling hash, stored in snapshots | Chosen: a few multiplications per command, and detection within 250 ms. |

Snapshots of 0.1.0 have no hash, and replicas have different ones, so the hash begins at an empty command that the leader proposes.
The hash wraps the state machine, so neither service's snapshot format changed. It covers answers and a few totals, not every field:
a difference that has changed no verdict yet is not seen.

With one replica down, two that differ cannot tell which is wrong. Continuing would acknowledge edits on a guess, so both stop after 10 s.

## Heap budgets

| Run on 0.1.0 | Result |
|---|---|
| 4 GiB budget; 415,000 one-block edits over a world of 313,600 chunks | Not reproduced: no node exited. |
| 2,304 MiB budget for 11 nodes; 400 explosions a second of up to 4,000 blocks | Two log replicas exited, and the run could not drain. |
| 160 such explosions a second, with the serial collector | No exit, so this could not be the regression test. |

With the buffers tied to the heap, the second run had no exit. It was overloaded on the shared machine, so 69% of its edits expired.
`SmallHeapTest` commits 300 MB in a heap of 128 MiB, and throws `OutOfMemoryError` if `HeapBudget` ignores the heap.

The log's snapshot interval grew with the state, and a leader keeps up to 3.5 intervals. A full retention budget, a quarter of the heap,
therefore needed 1.4 heaps at any size. The interval is now at most a twelfth of the heap. The price is up to three bytes of snapshot
per byte of log while retention is full.

The first minimum was 192 MiB per node. Eleven nodes then used 2.99 GiB of a 2.25 GiB budget, so it is 256 MiB.
