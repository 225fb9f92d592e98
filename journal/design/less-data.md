# Less data per player

## Problem

A player in the town received 39 KB/s. Every start of the application cost a whole view, and a route cost as much the second time.

## A crowd's changes

By arithmetic, the town's 39 KB/s are 1,920 single changes and 195 craters of 40 blocks a second, at 3 to 6 bytes per block, and a header
of 12 bytes per chunk and flush. An encoding must let a gateway encode each edit once, and let each reader start at any edit.

| Option | Bytes per crater | Outcome |
|---|--:|---|
| Protobuf varints | 140 | The release |
| Compress each connection's stream | | Rejected on paper: work and memory per player, not per chunk |
| Sorted indexes as gaps, by block type | 58 | Estimated at 24 KB/s in all, which misses the aim of 20 |
| **A bounding box with one bit per block, and a palette** | 28 | Chosen. A single change takes 3 bytes, and the header 8 to 10. |

A chunk has a second log for clients without the feature, which is allocated and filled only while one reads it.

## The chunk cache

| Option | Outcome |
|---|---|
| List the cache in the `Hello` | A client does not know its position before the `Welcome`, and it does not help a walker. |
| The gateway announces versions, and the client asks for what it lacks | A round trip for every new chunk. |
| The client offers chunks around its own position | The gateway's view can be elsewhere, so a confirmation can name a chunk that the client has dropped. That needs a recovery path. |
| **The gateway reports its area, the client answers, and the area moves only between answers** | Chosen. Both sides know which chunks an offer covers, without sequence numbers. The margin of 3 chunks hides the round trip. |

An offered chunk is read and verified before the offer, and stays in memory. Eviction, damage or another process therefore cannot
break a confirmation. One file per chunk, replaced by a rename and checked by a CRC that includes its name, needs no lock, index or `fsync`.
A database would add a native library to the SDK, and a lock between processes.

The cache trusts that a world id, coordinates and a version determine the blocks. That fails if all data directories are deleted and the
same `cluster.yaml` starts a new history; a restore and `cluster init` both change the id.

## Results

Real processes and TLS, radius 6, bytes of frames. The town is synthetic: 10,000 changed blocks a second in 30 chunks, without nearby
players, which add up to 3 KB/s.

| Work | Without | With |
|---|--:|--:|
| Standing in the town | 41.0 KB/s | 16.5 KB/s |
| Starting the application again, in a new process | 886 KB | 1.1 KB |
| Moving 20 chunks along a known route | 1,305 KB | 3.3 KB |

A chunk that changed while the client was away is sent whole.

## Tests

| Behaviour | Test |
|---|---|
| F7: the town, a restart, a known route | `DataUsageTest.showsTownInHalfTheBytes`, `downloadsOnlyChunksThatChangedWhileApplicationWasClosed`, `downloadsKnownRouteOnce` |
| Another world or generation; redirects, evictions and changes of the radius | `DataUsageTest` |
| Damaged files, the size limit, several instances on one directory | `DiskChunkCacheTest` |
| The checker passes the cache, and catches a broken one. Half of the simulator's players have one. | `ChunkCacheTest` |
| The TypeScript client | `data-usage.test.ts`, `indexed-db-storage.test.ts` |
