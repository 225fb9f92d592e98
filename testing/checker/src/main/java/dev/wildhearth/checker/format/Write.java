package dev.wildhearth.checker.format;

import dev.wildhearth.codec.Tag;

/** One stored change to a resource. Each {@code index} is that of a {@link Location}. */
public sealed interface Write {
    @Tag(1)
    record BlockWrite(int index, int blockType) implements Write {}

    /** A {@code count} of 0 empties the slot. */
    @Tag(2)
    record SlotWrite(int index, int slotIndex, int itemType, int count, long uniqueId) implements Write {}

    @Tag(3)
    record ContainerWrite(int index, boolean exists) implements Write {}

    /** A {@code ruleId} of 0 removes the machine. */
    @Tag(4)
    record MachineWrite(int index, int ruleId, byte[] configuration) implements Write {}

    /** An empty {@code value} removes the entry. */
    @Tag(5)
    record DataWrite(String key, byte[] value) implements Write {}

    @Tag(6)
    record OutcomeWrite(long sequenceNumber, EditStatus status) implements Write {}

    /** Follows the {@link ContainerWrite} of a chunk's container that exists. An {@code ownerId} of 0 means shared. */
    @Tag(7)
    record OwnerWrite(int index, long ownerId) implements Write {}

    /** The machine at {@code index} has made its step of {@code tick}. */
    @Tag(8)
    record StepWrite(int index, long tick) implements Write {}

    /** Stores an entity at {@code index}, which is also that of its container. An {@code entityId} of 0 removes it. */
    @Tag(9)
    record EntityWrite(int index, long entityId) implements Write {
        /** The indexes of entities follow those of blocks. */
        public static final int FIRST_INDEX = 1 << 16;

        /** The name of the entry that holds an entity's motion. */
        public static final String MOTION_NAME = "motion";

        /** The name of the entry that holds an entity's type, owner and spawn tick, as 64-bit integers. */
        public static final String IDENTITY_NAME = "identity";

        /** Returns the prefix of the {@link DataWrite} keys that hold the attributes of the entity at {@code index}. */
        public static String formatKeyPrefix(int index) {
            return "wildhearth/entity/" + index + "/";
        }
    }

    /** The entity at {@code index} has made its step of {@code tick}. */
    @Tag(10)
    record EntityStepWrite(int index, long tick) implements Write {}

    /** Replaces all blocks. Only those in the box with the corners {@code minIndex} and {@code maxIndex} may change. */
    @Tag(11)
    record TerrainWrite(int minIndex, int maxIndex, byte[] terrain) implements Write {
        public boolean contains(int blockIndex) {
            return isInRange(blockIndex, 0x000F) && isInRange(blockIndex, 0x00F0) && isInRange(blockIndex, 0xFF00);
        }

        private boolean isInRange(int blockIndex, int axisMask) {
            return (blockIndex & axisMask) >= (minIndex & axisMask) && (blockIndex & axisMask) <= (maxIndex & axisMask);
        }
    }
}
