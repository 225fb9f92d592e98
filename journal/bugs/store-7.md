# store-7: A terrain plug-in's exception terminated all stores

Found by the model-run tester `rules`.

**Symptom.** A player came near a chunk for which the generator throws, and all three stores exited.

**Cause.** The generator ran inside a database read, where any unknown exception is fatal. The gateway's spawn position,
comparisons, generation and bulk loads called it unguarded too.

**Fix.** `TerrainGenerator` wraps a plug-in's failure in `TerrainException`. A store answers the read without terrain, and
ends the subscription. The edit expires and the query is rejected with the reason. Generation, bulk loads and compaction skip
the chunk, and a comparison hashes its block changes. Substituting air was rejected, because edits are stored relative to the
generated blocks.

**Cost.** New versions of the read and view protocols.

**Tests.** `TerrainFailureTest`.

The model-run tester `u1` read that a plain `Error` still passed the guard. It now catches all but `OutOfMemoryError`.
`TerrainFailureTest.rejectsEditIfGeneratorThrowsError` failed before that.
