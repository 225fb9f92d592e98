package dev.wildhearth.schematic;

import dev.wildhearth.world.imports.ImportCounts;

/** What one command has changed, and the number of chunks that it skipped because an earlier one had imported them. */
public record ImportProgress(ImportCounts counts, long earlierChunkCount) {
    static final ImportProgress NONE = new ImportProgress(ImportCounts.NONE, 0);

    public long countFinishedChunks() {
        return counts.chunkCount() + earlierChunkCount;
    }

    ImportProgress addCounts(ImportCounts addedCounts) {
        return new ImportProgress(counts.add(addedCounts), earlierChunkCount);
    }

    ImportProgress addEarlierChunk() {
        return new ImportProgress(counts, earlierChunkCount + 1);
    }
}
