package dev.wildhearth.schematic;

import dev.wildhearth.world.BlockDefinition;
import dev.wildhearth.world.ContainerSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import net.kyori.adventure.nbt.BinaryTag;
import net.kyori.adventure.nbt.BinaryTagTypes;
import net.kyori.adventure.nbt.ByteArrayBinaryTag;
import net.kyori.adventure.nbt.ByteBinaryTag;
import net.kyori.adventure.nbt.CompoundBinaryTag;
import net.kyori.adventure.nbt.IntArrayBinaryTag;
import net.kyori.adventure.nbt.ListBinaryTag;
import net.kyori.adventure.nbt.StringBinaryTag;

/**
 * The container and block data of one block, at a position relative to the schematic's lowest corner.
 *
 * @param isExplicit whether the file has Wildhearth's own fields. Then a chest without {@code container} has none.
 * @param blockType the type of the block in the world that was exported. Other programs and release 0.5.0 omit it.
 */
record BlockEntity(
        int x,
        int y,
        int z,
        boolean isExplicit,
        Optional<Integer> blockType,
        Optional<ContainerSpec> container,
        List<Item> items,
        SortedMap<String, byte[]> blockData) {
    /** What players' placing of a chest creates. */
    static final ContainerSpec CHEST_SPEC = new ContainerSpec(27, 64, ContainerSpec.NO_OWNER);

    private static final String EXTENSION = "Wildhearth";

    record Item(int slotIndex, String name, int count, boolean isUnique) {}

    /** Version 3 has the fields under {@code Data}, and version 2 beside the position. Writers mix them, so both are read. */
    static BlockEntity readTag(CompoundBinaryTag tag) {
        int[] position = Tags.getField(tag, "Pos", IntArrayBinaryTag.class).value();
        if (position.length != 3) {
            throw new SchematicException("a block entity's Pos must have 3 values: length=" + position.length);
        }
        try {
            return readFields(position, mergeFields(tag));
        } catch (SchematicException e) {
            throw new SchematicException(
                    "%s pos=%d,%d,%d".formatted(e.getMessage(), position[0], position[1], position[2]), e);
        }
    }

    /** Returns whether an import creates nothing for this entry, apart from an empty chest's container. */
    boolean isEmpty() {
        return !isExplicit && items.isEmpty();
    }

    String formatPosition() {
        return "pos=" + x + "," + y + "," + z;
    }

    CompoundBinaryTag toTag(String id) {
        CompoundBinaryTag.Builder extension = CompoundBinaryTag.builder();
        CompoundBinaryTag.Builder data = CompoundBinaryTag.builder();
        blockType.ifPresent(type -> extension.putInt("BlockType", type));
        container.ifPresent(spec -> {
            extension.putInt("SlotCount", spec.slotCount());
            extension.putInt("StackLimit", spec.stackLimit());
            extension.putLong("Owner", spec.ownerId());
            ListBinaryTag.Builder<CompoundBinaryTag> itemTags = ListBinaryTag.builder(BinaryTagTypes.COMPOUND);
            items.forEach(item -> itemTags.add(createItemTag(item)));
            data.put("Items", itemTags.build());
        });
        if (!blockData.isEmpty()) {
            CompoundBinaryTag.Builder entries = CompoundBinaryTag.builder();
            blockData.forEach(entries::putByteArray);
            extension.put("BlockData", entries.build());
        }
        return CompoundBinaryTag.builder()
                .putIntArray("Pos", new int[] {x, y, z})
                .putString("Id", id)
                .put("Data", data.put(EXTENSION, extension.build()).build())
                .build();
    }

    private static CompoundBinaryTag createItemTag(Item item) {
        CompoundBinaryTag.Builder tag =
                CompoundBinaryTag.builder().putString("id", item.name()).putInt("count", item.count());
        if (item.slotIndex() <= Byte.MAX_VALUE) {
            tag.putByte("Slot", (byte) item.slotIndex());
        } else {
            tag.putInt("Slot", item.slotIndex());
        }
        if (item.isUnique()) {
            tag.putBoolean("Unique", true);
        }
        return tag.build();
    }

    private static CompoundBinaryTag mergeFields(CompoundBinaryTag tag) {
        if (!(tag.get("Data") instanceof CompoundBinaryTag data)) {
            return tag;
        }
        CompoundBinaryTag fields = data;
        for (String name : List.of("Items", EXTENSION)) {
            BinaryTag outerField = tag.get(name);
            if (outerField != null) {
                if (data.get(name) != null && !outerField.equals(data.get(name))) {
                    throw new SchematicException(
                            "a block entity has different values beside and under Data: field=" + name);
                }
                fields = fields.put(name, outerField);
            }
        }
        return fields;
    }

    private static BlockEntity readFields(int[] position, CompoundBinaryTag data) {
        Optional<CompoundBinaryTag> extension = Tags.findField(data, EXTENSION, CompoundBinaryTag.class);
        CompoundBinaryTag fields = extension.orElse(CompoundBinaryTag.empty());
        List<Item> items = readItems(data);
        int usedSlotCount =
                items.stream().mapToInt(item -> item.slotIndex() + 1).max().orElse(0);
        int maxCount = items.stream().mapToInt(Item::count).max().orElse(0);
        Optional<Long> slotCount =
                Tags.findInteger(fields, "SlotCount", Math.max(1, usedSlotCount), ContainerSpec.MAX_SLOT_COUNT);
        Optional<ContainerSpec> container = Optional.empty();
        if (slotCount.isPresent() || !items.isEmpty()) {
            container = Optional.of(new ContainerSpec(
                    slotCount.map(Long::intValue).orElse(Math.max(CHEST_SPEC.slotCount(), usedSlotCount)),
                    Tags.findInteger(fields, "StackLimit", Math.max(1, maxCount), Integer.MAX_VALUE)
                            .map(Long::intValue)
                            .orElse(Math.max(CHEST_SPEC.stackLimit(), maxCount)),
                    Tags.findInteger(fields, "Owner", Long.MIN_VALUE, Long.MAX_VALUE)
                            .orElse(ContainerSpec.NO_OWNER)));
        }
        var blockData = new TreeMap<String, byte[]>();
        Tags.findField(fields, "BlockData", CompoundBinaryTag.class)
                .ifPresent(entries -> entries.keySet()
                        .forEach(key -> blockData.put(
                                key,
                                Tags.getField(entries, key, ByteArrayBinaryTag.class)
                                        .value())));
        return new BlockEntity(
                position[0],
                position[1],
                position[2],
                extension.isPresent(),
                Tags.findInteger(fields, "BlockType", 0, BlockDefinition.MAX_TYPE)
                        .map(Long::intValue),
                container,
                items,
                blockData);
    }

    /** Minecraft has written {@code count} since 1.20.5, and {@code Count} before. */
    private static List<Item> readItems(CompoundBinaryTag data) {
        var items = new ArrayList<Item>();
        var usedSlots = new BitSet();
        for (CompoundBinaryTag tag : Tags.listCompounds(data, "Items")) {
            int slotIndex = Tags.getInteger(tag, "Slot", 0, ContainerSpec.MAX_SLOT_COUNT - 1);
            if (usedSlots.get(slotIndex)) {
                throw new SchematicException("a container has one slot twice: slot=" + slotIndex);
            }
            usedSlots.set(slotIndex);
            boolean isUnique = Tags.findInteger(tag, "Unique", 0, 1).orElse(0L) == 1;
            if (tag.get("Count") instanceof ByteBinaryTag legacyCount && legacyCount.value() < 0) {
                throw new SchematicException("an item's Count is negative: count=" + legacyCount.value());
            }
            int maxCount = isUnique ? 1 : Integer.MAX_VALUE;
            int count = Tags.findInteger(tag, "count", 0, maxCount)
                    .or(() -> Tags.findInteger(tag, "Count", 0, maxCount))
                    .orElse(1L)
                    .intValue();
            if (count > 0) {
                items.add(new Item(
                        slotIndex,
                        Tags.getField(tag, "id", StringBinaryTag.class).value(),
                        count,
                        isUnique));
            }
        }
        return items;
    }
}
