package dev.wildhearth.schematic;

import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.imports.ChunkImport;
import java.util.List;
import java.util.Map;

/**
 * The edits that import a schematic.
 *
 * @param omittedItemCount the items that the mapping turns into air
 * @param omittedEntityCount the file's entities, which are not imported
 * @param omittedBlockDataCount the entries of blocks that the mapping turns into air, or that become a chunk's first block
 */
public record ImportPlan(
        WorldBox box,
        List<ChunkImport> chunks,
        long omittedItemCount,
        int omittedEntityCount,
        long omittedBlockDataCount) {
    /**
     * Throws {@link SchematicException} if the schematic has an unknown name, does not fit the world or exceeds a limit.
     * It uses {@code reader} only for a label that is not ASCII.
     */
    public static ImportPlan create(
            Schematic schematic, NameMapping mapping, AreaReader reader, ImportOptions options) {
        return new ImportPlanner(schematic, mapping, reader, options).createPlan();
    }

    /** Returns what the import would change in the snapshot that {@code reader} reads. */
    public ImportProgress previewChanges(AreaReader reader) {
        Map<ResourceId, Chunk> storedChunks = reader.readStoredChunks(box, _ -> {});
        ImportProgress progress = ImportProgress.NONE;
        for (ChunkImport chunk : chunks) {
            Chunk stored = storedChunks.getOrDefault(chunk.chunkId(), (Chunk) Resource.createInitial(chunk.chunkId()));
            progress = chunk.findReceipt(stored).isPresent()
                    ? progress.addEarlierChunk()
                    : progress.addCounts(chunk.countChanges(stored));
        }
        return progress;
    }
}
