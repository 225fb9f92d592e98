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
import dev.wildhearth.world.imports.ChunkImport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;

/** Converts a schematic into the edits of its chunks, and checks each against the engine's limits. */
final class ImportPlanner {
    private final Schematic schematic;
    private final WorldSettings world;
    private final WorldBox box;
    private final String importId;
    private final ResolvedNames names;
    private final boolean[] isChest;

    /** By chunk and block index. */
    private final Map<ResourceId, Map<Integer, BlockEntity>> blockEntities = new HashMap<>();

    ImportPlanner(Schematic schematic, NameMapping mapping, WorldSettings world, BlockPosition origin, String label) {
        this.schematic = schematic;
        this.world = world;
        box = WorldBox.of(world, origin, schematic.blocks.width, schematic.blocks.height, schematic.blocks.length);
        // The mapping is no part of the id, so correcting it does not create the items again.
        String key = "%s %d,%d,%d %s".formatted(schematic.contentHash, origin.x(), origin.y(), origin.z(), label);
        importId = UUID.nameUUIDFromBytes(key.getBytes(StandardCharsets.UTF_8)).toString();
        names = new ResolvedNames(schematic, mapping);
        isChest = mapping.createChestTable();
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
        return new ImportPlan(box, chunks, omittedItemCount, schematic.entityCount);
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
        if (!entity.isExplicit() && terrain.getBlock(blockIndex) == NaturalBlocks.AIR) {
            if (!items.isEmpty()) {
                throw new SchematicException("a block with items would become air; map it to a block such as"
                        + " shared_chest, or map its items to air: " + entity.formatPosition());
            }
            return;
        }
        entity.container().ifPresent(spec -> contents.add(new Mutation.SetContainer(blockIndex, Optional.of(spec))));
        for (BlockEntity.Item item : items) {
            var stack = new ItemStack(names.getItemType(item.name()), item.count(), item.isUnique() ? 1 : 0);
            contents.add(new Mutation.SetSlot(blockIndex, item.slotIndex(), stack));
        }
        entity.blockData().forEach((key, value) -> contents.add(new Mutation.SetBlockData(blockIndex, key, value)));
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
