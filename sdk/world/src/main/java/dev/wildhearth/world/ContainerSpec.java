package dev.wildhearth.world;

/** A container's capacity and owner. */
public record ContainerSpec(int slotCount, int stackLimit, long ownerId) {
    public static final long NO_OWNER = 0;
    public static final int MAX_SLOT_COUNT = 16_384;

    public ContainerSpec {
        if (slotCount < 1 || slotCount > MAX_SLOT_COUNT || stackLimit < 1) {
            throw new IllegalArgumentException(
                    "slotCount must be from 1 to %d and stackLimit positive: slotCount=%d stackLimit=%d"
                            .formatted(MAX_SLOT_COUNT, slotCount, stackLimit));
        }
    }

    public boolean isAccessibleTo(long playerId) {
        return ownerId == NO_OWNER || ownerId == playerId;
    }
}
