package dev.wildhearth.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.Chunk;
import dev.wildhearth.world.ChunkBox;
import dev.wildhearth.world.Container;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Mutation;
import dev.wildhearth.world.Resource;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.Terrain;
import dev.wildhearth.world.TerrainGenerator;
import dev.wildhearth.world.imports.ChunkAttachments;
import dev.wildhearth.world.undo.UndoKeys;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import net.kyori.adventure.nbt.BinaryTagTypes;
import net.kyori.adventure.nbt.CompoundBinaryTag;
import net.kyori.adventure.nbt.ListBinaryTag;

/** Writes a box of the world as a Sponge schematic of version 3. Equal contents yield equal files, wherever they are. */
public final class SchematicWriter {
    /** What a file has, and what it omits. */
    public record Summary(
            int chunkCount, long containerCount, long itemCount, long omittedMachineCount, long omittedEntityCount) {}

    /** That of Minecraft 1.21, whose names and item fields the file uses. */
    private static final int DATA_VERSION = 3953;

    /** Upper bounds on what {@link NbtFile} counts for a block entity, and for each of its stacks and data entries. */
    private static final int VALUES_PER_BLOCK_ENTITY = 48;

    private static final int VALUES_PER_ENTRY = 20;
    private static final int BYTES_PER_VALUE = 16;
    private static final int SIDE = BlockPosition.CHUNK_SIDE;

    private final WorldBox box;
    private final NameMapping mapping;
    private final boolean[] isChest;
    private final Map<ResourceId, Chunk> chunks;
    private final Map<Integer, String> itemNames = new HashMap<>();

    /** By position in the order of the block data. */
    private final TreeMap<Long, BlockEntity> blockEntities = new TreeMap<>();

    /** The block types in the order of their first occurrence, and the inverse of that list plus 1. */
    private final List<Integer> paletteTypes = new ArrayList<>();

    private final int[] paletteNumbers = new int[BlockDefinition.MAX_TYPE + 1];

    private SchematicWriter(WorldBox box, NameMapping mapping, Map<ResourceId, Chunk> chunks) {
        this.box = box;
        this.mapping = mapping;
        this.chunks = chunks;
        isChest = mapping.createChestTable();
    }

    /** {@code onProgress} receives the number of chunks that have been read. */
    public static Summary exportArea(
            AreaReader reader, WorldBox box, NameMapping mapping, Path file, IntConsumer onProgress) {
        if (Math.max(box.getWidth(), box.getLength()) > Schematic.MAX_SIDE_BLOCKS) {
            throw new SchematicException(
                    "the area is too long for one file; divide it: width=%d length=%d max_side_blocks=%d"
                            .formatted(box.getWidth(), box.getLength(), Schematic.MAX_SIDE_BLOCKS));
        }
        requireSize("bytes", (long) box.getWidth() * box.getHeight() * box.getLength(), NbtFile.MAX_BYTES);
        Map<ResourceId, Chunk> chunks = reader.readStoredChunks(box, onProgress);
        box.listChunks().forEach(id -> chunks.computeIfAbsent(id, _ -> (Chunk) Resource.createInitial(id)));
        var generator = new TerrainGenerator(reader.world());
        chunks.values().parallelStream().forEach(chunk -> {
            if (!chunk.hasTerrain()) {
                chunk.setTerrain(generator.generateTerrain(chunk.getId()));
            }
            chunk.compactBlocks();
            // A new wrapper drops the decoded sections.
            chunk.setTerrain(Terrain.wrap(chunk.getTerrain().getEncoding()));
        });
        return new SchematicWriter(box, mapping, chunks).writeFile(file);
    }

    private Summary writeFile(Path file) {
        chunks.values().forEach(this::addBlockEntities);
        byte[] data = encodeBlocks();
        requireImportableSize(data.length);
        CompoundBinaryTag.Builder blocks = CompoundBinaryTag.builder().putByteArray("Data", data);
        CompoundBinaryTag.Builder palette = CompoundBinaryTag.builder();
        for (int index = 0; index < paletteTypes.size(); index++) {
            palette.putInt(mapping.selectName(paletteTypes.get(index), true), index);
        }
        blocks.put("Palette", palette.build()).put("BlockEntities", encodeBlockEntities());
        CompoundBinaryTag schematic = CompoundBinaryTag.builder()
                .putInt("Version", 3)
                .putInt("DataVersion", DATA_VERSION)
                .putShort("Width", (short) box.getWidth())
                .putShort("Height", (short) box.getHeight())
                .putShort("Length", (short) box.getLength())
                .putIntArray("Offset", new int[3])
                .put("Blocks", blocks.build())
                .build();
        NbtFile.writeFile(
                file, CompoundBinaryTag.builder().put("Schematic", schematic).build());
        return createSummary();
    }

    private void addBlockEntities(Chunk chunk) {
        ChunkBox part = box.intersectChunk(chunk.getId());
        chunk.getContainers().forEach((blockIndex, container) -> {
            if (part.contains(blockIndex)) {
                addBlockEntity(BlockPosition.ofBlockIndex(chunk.getId(), blockIndex), Optional.of(container));
            }
        });
        for (Mutation.SetBlockData entry : chunk.getBlockData().listEntries("")) {
            if (part.contains(entry.blockIndex())
                    && !ChunkAttachments.isChunkData(entry.blockIndex())
                    && !entry.key().startsWith(UndoKeys.PREFIX)) {
                addBlockEntity(BlockPosition.ofBlockIndex(chunk.getId(), entry.blockIndex()), Optional.empty())
                        .blockData()
                        .put(entry.key(), entry.value());
            }
        }
    }

    /** Returns the existing entry, if {@code position} has one. */
    private BlockEntity addBlockEntity(BlockPosition position, Optional<Container> container) {
        int x = position.x() - box.min().x();
        int y = position.y() - box.min().y();
        int z = position.z() - box.min().z();
        return blockEntities.computeIfAbsent(
                ((long) y * box.getLength() + z) * box.getWidth() + x,
                _ -> new BlockEntity(
                        x,
                        y,
                        z,
                        true,
                        Optional.of(requireNonNull(chunks.get(position.getChunkId()))
                                .getBlock(position.getBlockIndex())),
                        container.map(Container::getSpec),
                        container.map(this::listItems).orElse(List.of()),
                        new TreeMap<>()));
    }

    private List<BlockEntity.Item> listItems(Container container) {
        var items = new ArrayList<BlockEntity.Item>();
        List<ItemStack> slots = container.getSlots();
        for (int slotIndex = 0; slotIndex < slots.size(); slotIndex++) {
            ItemStack stack = slots.get(slotIndex);
            if (!stack.isEmpty()) {
                String name = itemNames.computeIfAbsent(stack.type(), type -> mapping.selectName(type, false));
                items.add(new BlockEntity.Item(slotIndex, name, stack.count(), stack.uniqueId() != 0));
            }
        }
        return items;
    }

    /** The format has whole layers in turn, so this decodes one section of every chunk at a time. */
    private byte[] encodeBlocks() {
        var writer = new ByteWriter(box.getWidth() * box.getHeight() * box.getLength() + Long.SIZE);
        List<List<ResourceId>> rows = box.listChunkRows();
        int firstChunkZ = rows.getFirst().getFirst().getChunkZ();
        List<List<char[]>> sections = List.of();
        for (int y = box.min().y(); y <= box.max().y(); y++) {
            int sectionIndex = y / SIDE;
            if (y == box.min().y() || y % SIDE == 0) {
                sections = rows.parallelStream()
                        .map(row -> decodeSections(row, sectionIndex))
                        .toList();
            }
            for (int z = box.min().z(); z <= box.max().z(); z++) {
                encodeRow(sections.get(z / SIDE - firstChunkZ), y, z, writer);
            }
            requireSize("bytes", writer.size(), NbtFile.MAX_BYTES);
        }
        return writer.toByteArray();
    }

    private List<char[]> decodeSections(List<ResourceId> chunkIds, int sectionIndex) {
        var sections = new ArrayList<char[]>();
        int[] blockTypes = new int[Terrain.SECTION_BLOCK_COUNT];
        for (ResourceId id : chunkIds) {
            requireNonNull(chunks.get(id)).getTerrain().readSection(sectionIndex, blockTypes);
            char[] section = new char[blockTypes.length];
            for (int index = 0; index < section.length; index++) {
                section[index] = (char) blockTypes[index];
            }
            sections.add(section);
        }
        return sections;
    }

    private void encodeRow(List<char[]> sections, int y, int z, ByteWriter writer) {
        int rowOffset = (y % SIDE * SIDE + z % SIDE) * SIDE;
        int x = box.min().x();
        for (char[] section : sections) {
            for (int lastX = Math.min(box.max().x(), x | (SIDE - 1)); x <= lastX; x++) {
                int type = section[rowOffset + (x & (SIDE - 1))];
                if (paletteNumbers[type] == 0) {
                    paletteTypes.add(type);
                    paletteNumbers[type] = paletteTypes.size();
                }
                writer.writeInt(paletteNumbers[type] - 1);
                // Without an entry, an import would give a container to a chest that has none.
                if (isChest[type]) {
                    var _ = addBlockEntity(new BlockPosition(x, y, z), Optional.empty());
                }
            }
        }
    }

    private void requireImportableSize(int blockBytes) {
        long valueCount = (long) VALUES_PER_ENTRY * paletteTypes.size() + VALUES_PER_BLOCK_ENTITY;
        long byteCount = blockBytes;
        for (BlockEntity entity : blockEntities.values()) {
            valueCount += VALUES_PER_BLOCK_ENTITY
                    + (long) VALUES_PER_ENTRY
                            * (entity.items().size() + entity.blockData().size());
            for (Map.Entry<String, byte[]> entry : entity.blockData().entrySet()) {
                byteCount += (long) Character.BYTES * entry.getKey().length() + entry.getValue().length;
            }
        }
        requireSize("value_count", valueCount, NbtFile.MAX_VALUE_COUNT);
        requireSize("bytes", byteCount + BYTES_PER_VALUE * valueCount, NbtFile.MAX_BYTES);
    }

    private ListBinaryTag encodeBlockEntities() {
        ListBinaryTag.Builder<CompoundBinaryTag> tags = ListBinaryTag.builder(BinaryTagTypes.COMPOUND);
        for (BlockEntity entity : blockEntities.values()) {
            tags.add(entity.toTag(entity.container().isPresent() ? "minecraft:chest" : "wildhearth:block_data"));
        }
        return tags.build();
    }

    private Summary createSummary() {
        long machineCount = 0;
        long entityCount = 0;
        for (Chunk chunk : chunks.values()) {
            machineCount += chunk.getMachines()
                    .keySet()
                    .intStream()
                    .filter(box.intersectChunk(chunk.getId())::contains)
                    .count();
            entityCount += chunk.getEntities().asMap().size();
        }
        return new Summary(
                chunks.size(),
                blockEntities.values().stream()
                        .filter(entity -> entity.container().isPresent())
                        .count(),
                blockEntities.values().stream()
                        .flatMap(entity -> entity.items().stream())
                        .mapToLong(BlockEntity.Item::count)
                        .sum(),
                machineCount,
                entityCount);
    }

    private static void requireSize(String unit, long size, long maxSize) {
        if (size > maxSize) {
            throw new SchematicException("the area is too large for one file; divide it: %s=%d max_%s=%d"
                    .formatted(unit, size, unit, maxSize));
        }
    }
}
