package dev.wildhearth.world.imports;

import dev.wildhearth.codec.Since;

/** What an import changes in some chunks. */
@Since(ChunkImport.CLUSTER_VERSION)
public record ImportCounts(
        long chunkCount,
        long createdContainerCount,
        long createdItemCount,
        long removedContainerCount,
        long destroyedItemCount,
        long removedMachineCount) {
    public static final ImportCounts NONE = new ImportCounts(0, 0, 0, 0, 0, 0);

    public ImportCounts add(ImportCounts other) {
        return new ImportCounts(
                chunkCount + other.chunkCount,
                createdContainerCount + other.createdContainerCount,
                createdItemCount + other.createdItemCount,
                removedContainerCount + other.removedContainerCount,
                destroyedItemCount + other.destroyedItemCount,
                removedMachineCount + other.removedMachineCount);
    }
}
