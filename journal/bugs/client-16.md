# client-16: Unchanged chunks were downloaded again despite the cache

**Found by:** the model-run tester `views`.

**Symptom:** Seven sessions on three gateways downloaded 25, 21, 0, 21, 21, 0 and 21 of 25 chunks, although no block changed
after the first.

**Cause:** The checksum of an offered chunk covers its encoding. Stores merge block changes into the terrain at any time, so two
gateways can hold the same version in different encodings.

**Fix:** Both SDKs also offer a checksum of the block types. A gateway computes its own only if the versions are equal and the
first checksum differs, for at most 4 chunks per batch, and keeps it until the next change. Released SDKs work as before.

**Cost:** A client decodes each edited chunk that it offers, and sends 4 more bytes per chunk. Not timed.

**Tests:** `ChunkCacheTest.downloadsNoChunkThatDiffersOnlyInItsCompaction`, which fails if the gateway ignores the new checksum, and
"offers the documented checksum of a chunk and its deltas" in `data-usage.test.ts`, which fails if the client omits it. The first also
asserts that the cached copies had block changes, since otherwise both encodings would be equal.
