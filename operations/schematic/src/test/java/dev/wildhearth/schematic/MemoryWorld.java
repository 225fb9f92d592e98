package dev.wildhearth.schematic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.store.StoreAdminProtocol.ExportPage;
import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ImportEdit;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.GameContent;
import dev.wildhearth.world.ItemDefinition;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.ResourceImage;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.imports.ChunkImport;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;

/** A world without a cluster, whose imports run on the workers' engine. */
final class MemoryWorld implements Environment {
    static final WorldSettings SETTINGS = new WorldSettings(5, 1, 64, 4, 0, 0);
    static final int STONE = 1;
    static final int SLATE = 7;
    static final int SHARED_CHEST = 10_003;
    static final int LAMP = 11_000;
    static final int AMULET = 20_001;
    static final GameContent CONTENT = new GameContent(
            List.of(
                    BlockDefinition.of(STONE, "stone"),
                    BlockDefinition.of(SLATE, "slate"),
                    BlockDefinition.of(SHARED_CHEST, "shared_chest"),
                    BlockDefinition.of(LAMP, "studio:lamp")),
            List.of(ItemDefinition.of(AMULET, "amulet")),
            false);
    static final NameMapping DEFAULT_MAPPING = new NameMapping(CONTENT, Optional.empty());

    private static final int PAGE_RESOURCE_COUNT = 2;

    private final TreeMap<Long, Chunk> chunks = new TreeMap<>();
    private final Engine engine = new Engine(new RuleRegistry(List.of()), SETTINGS, Quotas.DEFAULTS);
    private long lastItemId = 1000;
    int clusterVersion = ChunkImport.CLUSTER_VERSION;

    Chunk getChunk(BlockPosition position) {
        return findResource(position.getChunkId());
    }

    int getBlock(BlockPosition position) {
        return getChunk(position).getBlock(position.getBlockIndex());
    }

    ImportPlan importFile(Path file, BlockPosition origin, NameMapping mapping) {
        return importFile(file, ImportOptions.of(origin), mapping);
    }

    ImportPlan importFile(Path file, ImportOptions options, NameMapping mapping) {
        ImportPlan plan = ImportPlan.create(Schematic.readFile(file), mapping, createReader(), options);
        plan.chunks().forEach(chunk -> assertThat(runEdit(chunk)).isInstanceOf(ExecutionResult.Applied.class));
        return plan;
    }

    ExecutionResult runEdit(ChunkImport chunk) {
        var edit = new ImportEdit(engine, chunk, 1);
        ExecutionResult result = engine.executeEdit(edit.getEdit(), this);
        if (result instanceof ExecutionResult.Applied applied) {
            var _ = edit.finishRun(applied.changes());
        }
        return result;
    }

    AreaReader createReader() {
        return new AreaReader(SETTINGS, (partition, startKey) -> {
            List<ResourceImage> images = chunks.tailMap(startKey).values().stream()
                    .filter(chunk -> SETTINGS.getPartition(chunk.getId()) == partition)
                    .limit(PAGE_RESOURCE_COUNT)
                    .map(ResourceImage::of)
                    .toList();
            return new ExportPage(
                    images,
                    images.isEmpty()
                            ? Optional.empty()
                            : Optional.of(images.getLast().resourceId().value() + 1));
        });
    }

    SchematicWriter.Summary exportArea(WorldBox box, Path file) {
        return SchematicWriter.exportArea(createReader(), box, DEFAULT_MAPPING, file, _ -> {});
    }

    @Override
    public Chunk findResource(ResourceId resourceId) {
        return chunks.computeIfAbsent(resourceId.value(), _ -> {
            var chunk = (Chunk) Resource.createInitial(resourceId);
            chunk.setTerrain(new TerrainGenerator(SETTINGS).generateTerrain(resourceId));
            return chunk;
        });
    }

    @Override
    public long allocateUniqueItemId() {
        return ++lastItemId;
    }

    @Override
    public long getWallClockMillis() {
        return 0;
    }

    @Override
    public int getClusterVersion() {
        return clusterVersion;
    }
}
