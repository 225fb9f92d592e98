package dev.wildhearth.world;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The blocks and items that a game has defined, as workers, gateways and clients know them. A type without a definition
 * behaves as its number implies in {@link NaturalBlocks}. Immutable.
 */
public final class GameContent {
    /** Limit on the blocks and items together, which every client receives at each login. */
    public static final int MAX_DEFINITION_COUNT = 4096;

    public static final GameContent EMPTY = new GameContent(List.of(), List.of(), false);

    private final List<BlockDefinition> blocks;
    private final List<ItemDefinition> items;
    private final boolean hasMovementCheck;
    private final Int2ObjectMap<BlockDefinition> blocksByType = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<String> namesByType = new Int2ObjectOpenHashMap<>();
    private final Map<String, Integer> typesByName = new HashMap<>();

    /** Only the types that have a limit of their own. */
    private final Int2IntMap stackLimitsByType = new Int2IntOpenHashMap();

    public GameContent(List<BlockDefinition> blocks, List<ItemDefinition> items, boolean hasMovementCheck) {
        if (blocks.size() + items.size() > MAX_DEFINITION_COUNT) {
            throw new IllegalArgumentException("too many definitions: blockCount=%d itemCount=%d maxDefinitionCount=%d"
                    .formatted(blocks.size(), items.size(), MAX_DEFINITION_COUNT));
        }
        this.blocks = List.copyOf(blocks);
        this.items = List.copyOf(items);
        this.hasMovementCheck = hasMovementCheck;
        for (BlockDefinition block : blocks) {
            indexType(block.type(), block.name(), block.stackLimit());
            blocksByType.put(block.type(), block);
        }
        items.forEach(item -> indexType(item.type(), item.name(), item.stackLimit()));
    }

    public List<BlockDefinition> getBlocks() {
        return blocks;
    }

    /** Returns the items that are not blocks. */
    public List<ItemDefinition> getItems() {
        return items;
    }

    /** Returns whether gateways stop players at solid blocks. */
    public boolean hasMovementCheck() {
        return hasMovementCheck;
    }

    public Optional<String> findName(int type) {
        return Optional.ofNullable(namesByType.get(type));
    }

    public OptionalInt findType(String name) {
        Integer type = typesByName.get(name);
        return type == null ? OptionalInt.empty() : OptionalInt.of(type);
    }

    /** Returns the most items of {@code itemType} in one slot of a container that has {@code containerStackLimit}. */
    public int getStackLimit(int itemType, int containerStackLimit) {
        return stackLimitsByType.isEmpty()
                ? containerStackLimit
                : Math.min(containerStackLimit, stackLimitsByType.getOrDefault(itemType, containerStackLimit));
    }

    public boolean isBuildable(int blockType) {
        BlockDefinition block = blocksByType.get(blockType);
        return block == null ? NaturalBlocks.isBuildable(blockType) : block.kind() == BlockDefinition.Kind.BUILDABLE;
    }

    public boolean isReplaceable(int blockType) {
        BlockDefinition block = blocksByType.get(blockType);
        return block == null
                ? NaturalBlocks.isReplaceable(blockType)
                : block.kind() == BlockDefinition.Kind.REPLACEABLE;
    }

    public boolean isSolid(int blockType) {
        BlockDefinition block = blocksByType.get(blockType);
        return block == null ? !NaturalBlocks.isReplaceable(blockType) : block.isSolid();
    }

    /** Returns the items that breaking a block creates, which are none unless it is buildable. */
    public List<ItemStack> getDrops(int blockType) {
        if (!isBuildable(blockType)) {
            return List.of();
        }
        BlockDefinition block = blocksByType.get(blockType);
        return block == null ? List.of(ItemStack.of(blockType, 1)) : block.drops();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof GameContent content
                && blocks.equals(content.blocks)
                && items.equals(content.items)
                && hasMovementCheck == content.hasMovementCheck;
    }

    @Override
    public int hashCode() {
        return Objects.hash(blocks, items, hasMovementCheck);
    }

    private void indexType(int type, String name, int stackLimit) {
        if (namesByType.put(type, name) != null || typesByName.put(name, type) != null) {
            throw new IllegalArgumentException("type or name is defined twice: type=%d name=%s".formatted(type, name));
        }
        if (stackLimit != ItemDefinition.NO_STACK_LIMIT) {
            stackLimitsByType.put(type, stackLimit);
        }
    }
}
