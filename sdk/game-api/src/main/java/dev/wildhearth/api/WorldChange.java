package dev.wildhearth.api;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.ContainerSpec;
import dev.wildhearth.world.ItemStack;
import dev.wildhearth.world.Machine;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The difference that a rule has made at one position. A change that the same rule has reverted is not reported. */
public sealed interface WorldChange {
    BlockPosition position();

    /** A block has another type. */
    record BlockChange(BlockPosition position, int previousType, int type) implements WorldChange {}

    /** An entry of a block's data was set or removed, also by a change of the block's type. An absent value is empty. */
    record BlockDataChange(BlockPosition position, String key, byte[] previousValue, byte[] value)
            implements WorldChange {}

    /**
     * A container was created or removed, or has another spec or other slots. The lists have one total for each item, so
     * both are empty if items have only moved between its slots.
     */
    record ContainerChange(
            BlockPosition position,
            Optional<ContainerSpec> previousSpec,
            Optional<ContainerSpec> spec,
            List<ItemStack> addedItems,
            List<ItemStack> removedItems)
            implements WorldChange {}

    /** A machine was started, replaced or removed. */
    record MachineChange(BlockPosition position, Optional<Machine> previousMachine, Optional<Machine> machine)
            implements WorldChange {}

    /**
     * What happened to one entity in one chunk. A move to another chunk is therefore two changes.
     *
     * @param position where the entity is, or was before it left the chunk
     * @param changedKeys the keys of its data that have other values in this chunk
     * @param addedItems as for a {@link ContainerChange}; the items that arrive with the entity count too
     */
    record EntityChange(
            BlockPosition position,
            long entityId,
            int entityType,
            Kind kind,
            boolean changesMotion,
            Set<String> changedKeys,
            List<ItemStack> addedItems,
            List<ItemStack> removedItems)
            implements WorldChange {
        public enum Kind {
            SPAWNED,
            ARRIVED,
            UPDATED,
            DEPARTED,
            REMOVED
        }
    }
}
