package dev.wildhearth.client;

import com.google.protobuf.ByteString;
import dev.wildhearth.protocol.Position;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.util.Map;

/**
 * An entity as a client sees it.
 *
 * @param data the entries whose keys start with {@code client/}
 * @param chunkId the chunk that stores the entity, which its motion may have left already
 */
public record VisibleEntity(
        long id, int type, long ownerId, Map<String, ByteString> data, Motion motion, ResourceId chunkId) {
    /** Coordinates in blocks. */
    public record Point(double x, double y, double z) {}

    /** Returns where to draw the entity at {@code tick}, which has a fraction. At a whole tick, rules compute the same. */
    public Point interpolatePosition(double tick) {
        long wholeTick = (long) Math.floor(tick);
        double fraction = tick - (double) wholeTick;
        EntityPosition from = motion.computePosition(wholeTick);
        EntityPosition to = motion.computePosition(wholeTick + 1);
        return new Point(
                interpolate(from.x(), to.x(), fraction),
                interpolate(from.y(), to.y(), fraction),
                interpolate(from.z(), to.z(), fraction));
    }

    /** Returns the position to send to a rule with the id, and to use as the edit's anchor. */
    public Position computeHint(double tick) {
        BlockPosition block =
                motion.computePosition((long) tick).clampToChunk(chunkId).toBlockPosition();
        return Actions.createPosition(block.x(), block.y(), block.z());
    }

    private static double interpolate(long from, long to, double fraction) {
        return ((double) from + (double) (to - from) * fraction) / EntityPosition.UNITS_PER_BLOCK;
    }
}
