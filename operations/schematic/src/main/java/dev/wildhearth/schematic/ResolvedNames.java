package dev.wildhearth.schematic;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.world.NaturalBlocks;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/** The type of every name that one schematic uses. */
final class ResolvedNames {
    /** By palette index. */
    final int[] blockTypes;

    /** Whether the mapping turns a block into air. */
    final boolean omitsBlocks;

    private final Map<String, OptionalInt> itemTypes = new HashMap<>();

    /** Throws a {@link SchematicException} that lists all unknown names, as lines of a mapping file. */
    ResolvedNames(Schematic schematic, NameMapping mapping) {
        // By name: the number of blocks, and of items.
        var unknownCounts = new TreeMap<String, long[]>();
        blockTypes = new int[schematic.palette.lastKey() + 1];
        schematic.palette.forEach((index, state) -> {
            OptionalInt type = mapping.findType(state);
            if (type.isEmpty()) {
                getCounts(unknownCounts, state)[0] += schematic.blocks.getBlockCount(index);
            } else if (mapping.isBlockType(type.getAsInt())) {
                blockTypes[index] = type.getAsInt();
            } else {
                throw new SchematicException("a block is mapped to an item that is no block: name=%s type=%d"
                        .formatted(state, type.getAsInt()));
            }
        });
        omitsBlocks = schematic.palette.entrySet().stream()
                .anyMatch(entry -> blockTypes[entry.getKey()] == NaturalBlocks.AIR
                        && !entry.getValue().equals("minecraft:air"));
        for (BlockEntity entity : schematic.blockEntities) {
            for (BlockEntity.Item item : entity.items()) {
                if (itemTypes.computeIfAbsent(item.name(), mapping::findType).isEmpty()) {
                    getCounts(unknownCounts, item.name())[1] += item.count();
                }
            }
        }
        if (!unknownCounts.isEmpty()) {
            var message = new StringBuilder("the game does not know some names, so nothing has changed. Add these lines"
                    + " to the file for --mapping, each with a block or item of the game after the =, or `air` to omit"
                    + " it: unknown_name_count=" + unknownCounts.size());
            unknownCounts.forEach((name, counts) ->
                    message.append("%n%s =    # blocks=%d items=%d".formatted(name, counts[0], counts[1])));
            throw new SchematicException(message.toString());
        }
    }

    int getItemType(String name) {
        return requireNonNull(itemTypes.get(name)).orElseThrow();
    }

    private static long[] getCounts(Map<String, long[]> countsByName, String text) {
        return countsByName.computeIfAbsent(NameMapping.getBaseName(text).replaceAll("\\p{C}", "?"), _ -> new long[2]);
    }
}
