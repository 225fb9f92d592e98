package dev.wildhearth.world.undo;

import dev.wildhearth.world.Mutation;

/** The reserved keys of custom data and block data that an undo uses. */
public final class UndoKeys {
    /** Rules can neither list nor change the keys with this prefix. An undo restores only machines' stops. */
    public static final String PREFIX = "wildhearth/undo/";

    /** The block data that each step of a player's machine removes at the machine's position. */
    public static final String MACHINE_STEP = PREFIX + "step";

    /** The entries of a pause. Their size is bounded, and a full resource accepts them. */
    public static final String PAUSE_PREFIX = PREFIX + "pause/v1/";

    /** Followed by a player id. The block data that stops that player's machine. */
    public static final String MACHINE_STOP_PREFIX = PREFIX + "stop/v1/";

    /** Followed by a block index. The custom data that names who pays for a machine, and is restored with it. */
    public static final String MACHINE_CHARGE_PREFIX = "wildhearth/quota/machine/";

    /** Followed by an import's id. The data of block 0 that shows that the chunk has that import, which no undo reverts. */
    public static final String IMPORT_PREFIX = PREFIX + "import/v1/";

    /**
     * Followed by an entity's id. The data of block 0 that shows that the entity will go beyond the adjacent chunks, although
     * its motion ends in one of them. No undo reverts it.
     */
    public static final String ROUND_TRIP_PREFIX = PREFIX + "round_trip/v1/";

    private UndoKeys() {}

    public static boolean isPauseEntry(Mutation mutation) {
        return switch (mutation) {
            case Mutation.SetBlockData set -> set.key().startsWith(PAUSE_PREFIX);
            case Mutation.SetCustomData set -> set.key().startsWith(PAUSE_PREFIX);
            default -> false;
        };
    }

    public static boolean isMachineStop(Mutation mutation) {
        return mutation instanceof Mutation.SetBlockData set && set.key().startsWith(MACHINE_STOP_PREFIX);
    }
}
