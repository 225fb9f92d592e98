# Import and export

A studio's own import, a plug-in that set blocks one by one, managed 22 chunks a second. The goal was 2,000 in a running world, with players'
p99 within 100 ms, and with no item doubled by a repetition.

## How the blocks travel

| Option | Cost of a chunk of terrain | Result |
|---|---|---|
| A `SetBlock` for each block that differs | Tens of thousands of mutations of 6 bytes with their old values, so about 200 KB in the log, in each trail and for each viewer. A store compacts 33 such chunks a second. | 400 MB/s at the goal. Computed, not built. |
| The stores' bulk load | It bypasses leases and the audit trail, so it writes only unwritten chunks, and breaks a continuous backup. | Cannot replace a town |
| **`ReplaceBlocks`: the chunk's whole compressed terrain as one mutation** | About 6 KB | Chosen |

The worker merges the box into the chunk, and copies each section that is wholly inside or outside it without decoding. A store treats the result like a
compaction, and a gateway evicts its copy and sends viewers a snapshot, so the player protocol is unchanged. Four readers of deltas had assumed that only
`SetBlock` changes blocks, and each has a test that fails without its change: the replay of a peer's trail, which wrote no terrain row; a gateway's cached
contents; a snapshot that awaits its confirmation; and undo's search for later writes.

The mutation has no old value, which would double its size. So undo reports an import as `NOT_RECORDED`, and an export is the way back.
The worker reads the old terrain even for a whole chunk. Otherwise a read that another edit has in flight could return older blocks than the cached ones.

## Repetition

| Option | Why not |
|---|---|
| Compare the contents, and skip equal chunks | It refills a chest that a player has emptied. |
| A progress file, or one journal record as undo has | A file does not commit with the chunk. One record puts every chunk behind one lease. |
| The id of the last import in each chunk | A later overlapping import erases it, and the first one then runs again. |
| **A receipt for each import in each chunk** | Chosen. It is block data under undo's reserved prefix, which is always loaded, and which no rule or undo changes. |

The receipt has the counts, so a request that is repeated after a lost reply still reports them. The id omits the mapping: after a correction, doing
nothing and saying so is safer than creating all items again. Exports have no date, so that `cmp` can verify an import.

Machines are not copied, because a configuration is opaque and a conveyor's has absolute positions. Unique items get new ids, because the originals may still exist.

## The NBT library

WorldEdit's streaming `lin-bus` did not resolve from Maven Central, so it is `adventure-nbt`, which builds a tree. Its limits on size and depth are not enough:

| File | With the library's limits and a count of the values read | With each list's length counted in advance |
|---|---|---|
| 400 nested lists that each declare 200 million elements | 145 s and 64 GB, because each level allocates its list first | Refused at the first header |
| A list of 200 million empty compounds | 6.8 s and 7 GB | Refused at its header |

The first guess was that counting the values read would bound the memory. It does not count what is allocated and never read.

## Speed

Two runs on 10 shared cores beside `players-1000.yaml`, in a world of 320 chunks a side. Steal was under 0.03 cores, all invariants held, and no edit failed. Between imports the p99 was 13-30 ms.
The terrain is an export of 16,384 chunks. The city is generated: version 2, 300 block types, 23,012 chests, 15,876 chunks, and no side aligned to a chunk or a section, so workers merge more.

| Run | File | Requests x chunks in flight | Chunks/s while sending | Whole command | p99 of each second of sending |
|---|---|---|---|---|---|
| 1 | Terrain, not aligned | 4 x 8 | 1,935 | 20.2 s | 20-68 ms |
| 1 | Terrain | **8 x 16** | 3,170 | 16.0 s | 55-73 ms |
| 1 | Terrain | 16 x 16 | 4,297 | 15.1 s | 50-130 ms |
| 1 | City | **8 x 16** | 2,125 | 18.1 s | 47-127 ms |
| 2 | Terrain | **8 x 16** | 3,441 | 14.0 s | 39-281 ms |
| 2 | Terrain | 8 x 8 | 2,559 | 16.8 s | 28-144 ms |
| 2 | City | **8 x 16** | 1,829 | 18.6 s | 42-485 ms |
| 2 | City | 8 x 8 | 922 | 26.8 s | 34-1,507 ms |
| 2 | City | 12 x 8 | 1,632 | 20.1 s | 48-202 ms |

The p99 of the whole measured phase was 47 ms in run 1 and **654 ms in run 2**. There the slowest edits spent 700 of their 870 ms in the commit log, while the servers used under half
of their cores. That points to the one disk, which six nodes and other programs shared; the disk was not sampled, so whose writes filled it is not known. A smaller window did not help,
which fits a queue of the stores' flushes and compactions rather than of the import's own requests. `--max-chunks-per-second` was added for that case, and its effect is not measured.

In run 1, sending was bound by latency: its rate followed the number of chunks in flight, and so did the players' p99. A fixed window needs no tuning at run time, and slows down with the cluster.

**The whole command is slower than the goal.** It must validate the file before it changes anything, and the format is one gzip stream in layers, so no chunk is
complete before the end. In a profile of the 870 MB file, one thread spent about 1.5 s on inflating, 0.6 s on SHA-256, 0.7 s on a hash code that the library computes for every array,
2.4 s in the kernel, with three copies of the array, and 1.5 s on validating varints, which is now parallel. Inflating alone allows about 11,000 chunks a second. A streaming parser, and encoding chunks
while earlier ones are sent, would remove most of the rest; neither is built.
