package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.Tag;

/** The players who receive a transient message, if they are online. */
public sealed interface Audience {
    int MAX_RADIUS_BLOCKS = 256;

    static Audience ofPlayer(long playerId) {
        return new Player(playerId);
    }

    static Audience ofArea(BlockPosition center, int radiusBlocks) {
        return new Area(center, radiusBlocks);
    }

    static Audience ofEveryone() {
        return new Everyone();
    }

    /** One player. */
    @Tag(1)
    record Player(long playerId) implements Audience {
        public Player {
            var _ = ResourceId.ofPlayer(playerId);
        }
    }

    /** The players within {@code radiusBlocks} of {@code center}. */
    @Tag(2)
    record Area(BlockPosition center, int radiusBlocks) implements Audience {
        public Area {
            requireNonNull(center, "center");
            if (radiusBlocks < 0 || radiusBlocks > MAX_RADIUS_BLOCKS) {
                throw new IllegalArgumentException("radiusBlocks must be from 0 to %d: radiusBlocks=%d"
                        .formatted(MAX_RADIUS_BLOCKS, radiusBlocks));
            }
        }

        public boolean contains(BlockPosition position) {
            return center.computeSquaredDistance(position) <= (long) radiusBlocks * radiusBlocks;
        }
    }

    /** All players. */
    @Tag(3)
    record Everyone() implements Audience {}
}
