# Checking every edit and every viewer

## Problem

Every run must be checked against all invariants, by code that shares no logic with the servers. The standard load has
26,000 player edits, about 3 million delta deliveries and 200 MB of snapshots a second, and a 30-minute fault run has
some 60 million edits. Writing each delivery would take about 40 MB/s, and giving each of 12,000 bots its 169 chunks
would take 11 GB of terrain. Sampling viewers would miss a fault that hits one connection.

## Recording views

1. **Each viewer keeps its blocks and reports a digest per version.** Rejected on paper, for the memory above. A viewer
   cannot update a content digest from a delta without knowing the old block.
2. **A checksum of the snapshot's bytes.** It needs no decoding, but replicas merge block changes into terrain at
   different times, so equal chunks have different bytes. The checker would have had to guess each replica's merge
   point and reproduce its compression. Rejected on paper.
3. **Transitions (chosen).** A viewer keeps only a version per chunk. A snapshot is recorded as (chunk, version, digest
   of the decoded blocks), and a delta as (chunk, the viewer's previous version, new version, digest of the changes). If
   each is valid, the viewer's blocks are right by induction. Validity does not depend on who saw it, so a shard
   records each distinct observation once. The previous version is part of the key: without it, a viewer that skipped a
   delta would be hidden by one that did not. The set of recorded observations is a fixed-size cache, since an eviction
   only repeats a record.

The first sight of a terrain costs 153-179 us of CPU to decode and digest, and a repeat costs 2.9-3.0 us (262,144
chunks, two runs, load average about 50 on 32 cores). So a shard that sees a whole 512x512 world spends about 45
core-seconds on it, most of them during login.

A history took 14.2 bytes per edit on a real cluster (52,061 mixed edits, 200 viewers) and 17.6 in a synthetic run (10
million block edits, each with one chunk and one inventory observation). The aim was a few bytes; the request payloads
and 32-bit digests stayed because dropping either weakens a check.

## Joining edits

An edit's deltas lie in different partitions, and its request in some shard's history. One replay in log order would be
single-threaded and hold the whole world. Instead each partition is replayed alone, which turns each delta into an
effect with previous values, and effects and requests meet in hash buckets on disk. A trade needs no lookup across
buckets: the stored offer must equal the sender's request, and the swap must equal the offer that it removes.

Measured once each on synthetic evidence with one replica, 8 threads, a 2 GiB heap and a load average of 45-90: 10
million edits took 34 s (218 core-seconds) and 60 million took 179 s (673 core-seconds, partly at low priority). Both
reported one violation, correctly: the generator had given its viewer no inventory. The expected bottleneck was the
join. In the 10-million profile about 60% of the samples instead generate, compress and decode the terrain of the
262,144 observed chunks. Reading uncompressed blocks from the generator would remove most of that; it was not built.

## Faults and clocks

Merging consecutive faults into one interval without a majority would be unsound, because a request can cross
under one partition and its reply under the next. A check now counts only faults that span the whole operation.

The lease journal was first written without fsync, and was to be copied before the final restart. A power loss of all
lock replicas would still have left a gap, and a gap must fail the run, so the journal is now durable before each Raft
snapshot and is read once, after the storage marker.

## Evidence that the checker works

Each invariant has tests with hand-built invalid evidence, which assert the exact set of violated invariants.
`GameAgreementTest` plays all 14 actions at random on the production engine, and the model must accept the result. The
first run on real processes (200 clients, forced reconnections, a gateway and a store killed, a worker and then two lock
replicas paused, then every node killed) showed no violation, nor did a second on the same world from an initial export.
