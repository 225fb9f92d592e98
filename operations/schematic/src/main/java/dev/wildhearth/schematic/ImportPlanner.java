package dev.wildhearth.schematic;

import dev.wildhearth.engine.Engine;
import dev.wildhearth.engine.Environment;
import dev.wildhearth.engine.ExecutionResult;
import dev.wildhearth.engine.ImportEdit;
import dev.wildhearth.engine.Quotas;
import dev.wildhearth.engine.RuleRegistry;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.WorldSettings;
import dev.wildhearth.world.imports.ChunkAttachments;
import dev.wildhearth.world.imports.ChunkImport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.LongAdder;

/** Converts a schematic into the edits of its chunks, and checks each against the engine's limits. */
final class ImportPlanner {
    private final Schematic schematic;
    private final NameMapping mapping;
    private final WorldSettings world;
    private final WorldBox box;
    private final String importId;
    private final ResolvedNames names;
    private final boolean[] isChest;

    /** By chunk and block index. */
    private final Map<ResourceId, Map<Integer, BlockEntity>> blockEntities = new HashMap<>();

    private final LongAdder omittedBlockDataCount = new LongAdder();

    ImportPlanner(Schematic schematic, NameMapping mapping, AreaReader reader, ImportOptions options) {
        this.schematic = schematic;
        this.mapping = mapping;
        world = reader.world();
        BlockPosition origin = options.origin();
        box = WorldBox.of(world, origin, schematic.blocks.width, schematic.blocks.height, schematic.blocks.length);
        importId = ImportIds.selectId(
                schematic,
                origin,
                options.label(),
                () -> reader.readStoredChunks(box, _ -> {}).values());
        names = new ResolvedNames(schematic, mapping);
        isChest = mapping.createChestTable();
        options.containerBlocks().forEach(name -> isChest[mapping.getBlockType(name)] = true);
        for (BlockEntity entity : schematic.blockEntities) {
            var position = new BlockPosition(origin.x() + entity.x(), origin.y() + entity.y(), origin.z() + entity.z());
            blockEntities
                    .computeIfAbsent(position.getChunkId(), _ -> new TreeMap<>())
                    .put(position.getBlockIndex(), entity);
        }
    }

    ImportPlan createPlan() {
        List<ChunkImport> chunks = box.listChunkRows().parallelStream()
                .map(this::planRow)
                .flatMap(List::stream)
                .toList();
        long omittedItemCount = schematic.blockEntities.stream()
                .flatMap(entity -> entity.items().stream())
                .filter(item -> names.getItemType(item.name()) == NaturalBlocks.AIR)
                .mapToLong(BlockEntity.Item::count)
                .sum();
        return new ImportPlan(box, chunks, omittedItemCount, schematic.entityCount, omittedBlockDataCount.sum());
    }

    private List<ChunkImport> planRow(List<ResourceId> chunkIds) {
        var encoder = new RowEncoder(
                schematic.blocks,
                names.blockTypes,
                isChest,
                box,
                chunkIds.getFirst().getChunkZ());
        var engine = new Engine(new RuleRegistry(List.of()), world, Quotas.DEFAULTS);
        var chunks = new ArrayList<ChunkImport>();
        for (ResourceId chunkId : chunkIds) {
            var plainChests = new TreeSet<Integer>();
            Terrain terrain = encoder.encodeChunk(chunkId, plainChests::add);
            var contents = new ArrayList<Mutation.Reversible>();
            blockEntities.getOrDefault(chunkId, Map.of()).forEach((blockIndex, entity) -> {
                if (!entity.isEmpty()) {
                    plainChests.remove(blockIndex);
                    addContents(entity, blockIndex, terrain, contents);
                }
            });
            plainChests.forEach(blockIndex ->
                    contents.add(new Mutation.SetContainer(blockIndex, Optional.of(BlockEntity.CHEST_SPEC))));
            var chunk =
                    new ChunkImport(importId, chunkId, box.intersectChunk(chunkId), terrain.getEncoding(), contents);
            if (!contents.isEmpty()) {
                requireValidContents(engine, chunk);
            }
            chunks.add(chunk);
        }
        return chunks;
    }

    private void addContents(BlockEntity entity, int blockIndex, Terrain terrain, List<Mutation.Reversible> contents) {
        List<BlockEntity.Item> items = entity.items().stream()
                .filter(item -> names.getItemType(item.name()) != NaturalBlocks.AIR)
                .toList();
        int type = terrain.getBlock(blockIndex);
        boolean isOmitted = type == NaturalBlocks.AIR
                && entity.blockType().map(exportedType -> exportedType != type).orElse(names.omitsBlocks);
        if (canHaveContainer(entity, type)) {
            entity.container()
                    .ifPresent(spec -> contents.add(new Mutation.SetContainer(blockIndex, Optional.of(spec))));
        } else if (!items.isEmpty() && type == NaturalBlocks.AIR) {
            throw new SchematicException("a block with items would become air; map it to a block such as"
                    + " shared_chest, or map its items to air: " + entity.formatPosition());
        } else if (!items.isEmpty()
                || (entity.isExplicit() && entity.container().isPresent() && !isOmitted)) {
            throw new SchematicException(
                    "the file has a container in a block that is no chest, so nothing has changed. Map that block to"
                            + " shared_chest, or add --container-block if the game gives it a container: block=%s %s"
                                    .formatted(mapping.formatType(type), entity.formatPosition()));
        }
        for (BlockEntity.Item item : items) {
            var stack = new ItemStack(names.getItemType(item.name()), item.count(), item.isUnique() ? 1 : 0);
            contents.add(new Mutation.SetSlot(blockIndex, item.slotIndex(), stack));
        }
        if (isOmitted || ChunkAttachments.isChunkData(blockIndex)) {
            omittedBlockDataCount.add(entity.blockData().size());
        } else {
            entity.blockData().forEach((key, value) -> contents.add(new Mutation.SetBlockData(blockIndex, key, value)));
        }
    }

    /**
     * A plug-in can give a container to any block, and no definition says so. An export shows it by the block's type. One of
     * release 0.5.0 lacks the type, and is trusted for the special blocks that plug-ins add.
     */
    private boolean canHaveContainer(BlockEntity entity, int type) {
        return isChest[type]
                || entity.blockType()
                        .map(exportedType -> exportedType == type)
                        .orElse(entity.isExplicit() && type > NaturalBlocks.WATER && !NaturalBlocks.isBuildable(type));
    }

    /** Runs the edit on an empty chunk. */
    private static void requireValidContents(Engine engine, ChunkImport chunk) {
        var emptyChunk = (Chunk) Resource.createInitial(chunk.chunkId());
        emptyChunk.setTerrain(Terrain.wrap(new byte[Terrain.SECTION_COUNT]));
        var environment = new Environment() {
            private long lastItemId;

            @Override
            public Resource findResource(ResourceId resourceId) {
                return emptyChunk;
            }

            @Override
            public long allocateUniqueItemId() {
                return ++lastItemId;
            }

            @Override
            public long getWallClockMillis() {
                return 0;
            }
        };
        if (engine.executeEdit(new ImportEdit(engine, chunk, 0).getEdit(), environment)
                instanceof ExecutionResult.Rejected rejected) {
            throw new SchematicException(
                    "a chunk of the schematic is not allowed, so nothing has changed: chunk=%s reason=%s"
                            .formatted(chunk.chunkId(), rejected.reason()));
        }
    }
}
