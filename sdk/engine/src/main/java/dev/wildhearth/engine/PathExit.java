package dev.wildhearth.engine;

import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.EntityPosition;
import dev.wildhearth.world.Motion;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/**
 * Finds where an entity goes next. One that is late, or faster than a chunk per tick, crosses every chunk of its path in turn,
 * so that an interceptor's veto is a barrier.
 */
final class PathExit {
    private static final long UNITS_PER_CHUNK = BlockPosition.CHUNK_SIDE * EntityPosition.UNITS_PER_BLOCK;

    /** A segment in {@code stepCount} steps of at most a block. Each tick ends at a step, with the motion's own position. */
    private record SteppedSegment(EntityPosition origin, Motion.Segment segment, long stepCount) {
        EntityPosition computePosition(long stepIndex) {
            return new EntityPosition(
                    origin.x() + Math.floorDiv(segment.deltaX() * stepIndex, stepCount),
                    origin.y() + Math.floorDiv(segment.deltaY() * stepIndex, stepCount),
                    origin.z() + Math.floorDiv(segment.deltaZ() * stepIndex, stepCount));
        }

        /** Returns the first step up to {@code lastIndex} that is past {@code chunkId}. Each coordinate is monotonic. */
        long searchExitIndex(ResourceId chunkId, long lastIndex) {
            long lowIndex = 0;
            long highIndex = lastIndex;
            while (highIndex - lowIndex > 1) {
                long middleIndex = (lowIndex + highIndex) >>> 1;
                EntityPosition position = computePosition(middleIndex);
                if ((position.x() / UNITS_PER_CHUNK - chunkId.getChunkX()) * segment.deltaX() > 0
                        || (position.z() / UNITS_PER_CHUNK - chunkId.getChunkZ()) * segment.deltaZ() > 0) {
                    highIndex = middleIndex;
                } else {
                    lowIndex = middleIndex;
                }
            }
            return highIndex;
        }
    }

    private PathExit() {}

    /**
     * Returns the first position after the path last left {@code chunkId}, up to {@code tick}. It is the position at {@code tick}
     * if that is in the chunk, or if the path never was, as after a teleport.
     */
    static EntityPosition findNextPosition(Motion motion, ResourceId chunkId, long tick) {
        EntityPosition position = motion.computePosition(tick);
        if (position.getChunkId().equals(chunkId)) {
            return position;
        }
        List<Motion.Segment> segments = motion.segments();
        long segmentTick = motion.computeEndTick();
        for (int index = segments.size() - 1; index >= 0; index--) {
            Motion.Segment segment = segments.get(index);
            segmentTick -= segment.durationTicks();
            long elapsedTicks = Math.min(tick - segmentTick, segment.durationTicks());
            long stepsPerTick = Math.ceilDiv(
                    Math.max(Math.abs(segment.deltaX()), Math.abs(segment.deltaZ())),
                    (long) EntityPosition.UNITS_PER_BLOCK * segment.durationTicks());
            if (elapsedTicks > 0 && stepsPerTick > 0) {
                var steps = new SteppedSegment(
                        motion.computePosition(segmentTick), segment, stepsPerTick * segment.durationTicks());
                long exitIndex = steps.searchExitIndex(chunkId, stepsPerTick * elapsedTicks);
                if (steps.computePosition(exitIndex - 1).getChunkId().equals(chunkId)) {
                    return steps.computePosition(exitIndex);
                }
            }
        }
        return position;
    }
}
