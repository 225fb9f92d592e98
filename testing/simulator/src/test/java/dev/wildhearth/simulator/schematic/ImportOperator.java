package dev.wildhearth.simulator.schematic;

import dev.wildhearth.schematic.ChunkSender;
import dev.wildhearth.schematic.ImportPlan;
import dev.wildhearth.schematic.ImportProgress;
import dev.wildhearth.schematic.WorldBox;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.imports.ChunkImport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/** An administrator who runs imports on a simulated cluster, each from a new process. */
public record ImportOperator(SimulatedCluster cluster) {
    /** {@code blockTypes} maps a block index to its type in every chunk. */
    public static ImportPlan createPlan(
            String importId,
            BlockPosition min,
            BlockPosition max,
            IntUnaryOperator blockTypes,
            Function<ResourceId, List<Mutation.Reversible>> contents) {
        byte[] terrain = Terrain.ofSections(sectionIndex -> IntStream.range(0, Terrain.SECTION_BLOCK_COUNT)
                        .map(index -> blockTypes.applyAsInt(sectionIndex * Terrain.SECTION_BLOCK_COUNT + index))
                        .toArray())
                .getEncoding();
        var chunks = new ArrayList<ChunkImport>();
        for (int x = min.getChunkId().getChunkX(); x <= max.getChunkId().getChunkX(); x++) {
            for (int z = min.getChunkId().getChunkZ(); z <= max.getChunkId().getChunkZ(); z++) {
                ResourceId id = ResourceId.ofChunk(x, z);
                chunks.add(new ChunkImport(
                        importId, id, ChunkBox.ofIntersection(id, min, max), terrain, contents.apply(id)));
            }
        }
        return new ImportPlan(new WorldBox(min, max), chunks, 0, 0, 0);
    }

    CompletableFuture<ImportProgress> startImport(ImportPlan plan) {
        return ChunkSender.sendChunks(cluster.startClientHost(), plan, Integer.MAX_VALUE, _ -> {});
    }

    public ImportProgress runImport(ImportPlan plan) {
        CompletableFuture<ImportProgress> result = startImport(plan);
        cluster.getSimulation().waitUntil(result::isDone, Duration.ofMinutes(5));
        return result.join();
    }
}
