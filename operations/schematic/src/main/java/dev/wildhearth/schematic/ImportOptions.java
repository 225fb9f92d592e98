package dev.wildhearth.schematic;

import dev.wildhearth.world.BlockPosition;
import java.util.List;

/**
 * What the operator has chosen for an import.
 *
 * @param label distinguishes imports of one file at one {@code origin}
 * @param containerBlocks the game's names of the blocks, other than chests, that can have a container
 */
public record ImportOptions(BlockPosition origin, String label, List<String> containerBlocks) {
    public static ImportOptions of(BlockPosition origin) {
        return new ImportOptions(origin, "", List.of());
    }
}
