package dev.wildhearth.world;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.codec.ByteReader;
import dev.wildhearth.codec.ByteWriter;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.codec.EncodedBy;
import java.util.ArrayList;
import java.util.List;

/**
 * An entity's path: it leaves {@code start} at {@code startTick}, follows each segment at a constant velocity, and rests at
 * the end of the last. So every motion ends, and an entity that no rule drives stops costing anything.
 */
public record Motion(EntityPosition start, long startTick, List<Segment> segments) {
    public static final int MAX_SEGMENT_COUNT = 16;
    public static final int MAX_SEGMENT_BLOCKS = 256;
    public static final int MAX_SEGMENT_TICKS = 12_000;
    public static final int TICKS_PER_SECOND = 20;

    /** The result of {@link #findExitTick} for a motion that stays in its chunk. */
    public static final long NO_TICK = Long.MAX_VALUE;

    /** Every integer up to this one is exact in JavaScript. */
    private static final long MAX_START_TICK = 1L << 52;

    /** A displacement in the units of {@link EntityPosition}. Without one, the segment is a pause. */
    @EncodedBy(SegmentCodec.class)
    public record Segment(int deltaX, int deltaY, int deltaZ, int durationTicks) {
        public Segment {
            if (!isValidDelta(deltaX) || !isValidDelta(deltaY) || !isValidDelta(deltaZ)) {
                throw new IllegalArgumentException(
                        "a segment may cover %d blocks on each axis: deltaX=%d deltaY=%d deltaZ=%d"
                                .formatted(MAX_SEGMENT_BLOCKS, deltaX, deltaY, deltaZ));
            }
            if (durationTicks < 1 || durationTicks > MAX_SEGMENT_TICKS) {
                throw new IllegalArgumentException("durationTicks must be from 1 to %d: durationTicks=%d"
                        .formatted(MAX_SEGMENT_TICKS, durationTicks));
            }
        }

        /** Returns the position {@code elapsedTicks} after {@code origin}. Each coordinate is rounded down. */
        EntityPosition computePosition(EntityPosition origin, long elapsedTicks) {
            return new EntityPosition(
                    origin.x() + Math.floorDiv(deltaX * elapsedTicks, durationTicks),
                    origin.y() + Math.floorDiv(deltaY * elapsedTicks, durationTicks),
                    origin.z() + Math.floorDiv(deltaZ * elapsedTicks, durationTicks));
        }

        EntityPosition computeEnd(EntityPosition origin) {
            return new EntityPosition(origin.x() + deltaX, origin.y() + deltaY, origin.z() + deltaZ);
        }

        private static boolean isValidDelta(long delta) {
            return Math.abs(delta) <= MAX_SEGMENT_BLOCKS * EntityPosition.UNITS_PER_BLOCK;
        }
    }

    /** Writes displacements in zigzag form, because a negative integer would take five bytes. */
    public static final class SegmentCodec implements Codec<Segment> {
        @Override
        public void write(ByteWriter writer, Segment segment) {
            writeSigned(writer, segment.deltaX());
            writeSigned(writer, segment.deltaY());
            writeSigned(writer, segment.deltaZ());
            writer.writeInt(segment.durationTicks());
        }

        @Override
        public Segment read(ByteReader reader) {
            try {
                return new Segment(readSigned(reader), readSigned(reader), readSigned(reader), reader.readInt());
            } catch (IllegalArgumentException e) {
                throw new DecodingException("invalid segment: cause=" + e.getMessage());
            }
        }

        private static void writeSigned(ByteWriter writer, int value) {
            writer.writeInt((value << 1) ^ (value >> 31));
        }

        private static int readSigned(ByteReader reader) {
            int encoding = reader.readInt();
            return (encoding >>> 1) ^ -(encoding & 1);
        }
    }

    public Motion {
        segments = List.copyOf(segments);
        if (segments.size() > MAX_SEGMENT_COUNT || startTick < 0 || startTick > MAX_START_TICK) {
            throw new IllegalArgumentException(
                    "a motion needs at most %d segments, and a startTick from 0 to 2^52: segmentCount=%d startTick=%d"
                            .formatted(MAX_SEGMENT_COUNT, segments.size(), startTick));
        }
        // Each position checks its range.
        EntityPosition position = requireNonNull(start, "start");
        for (Segment segment : segments) {
            position = segment.computeEnd(position);
        }
    }

    public static Motion ofRest(EntityPosition position) {
        return new Motion(position, 0, List.of());
    }

    /** Returns this motion, followed by a straight move to {@code target}. */
    public Motion withSegmentTo(EntityPosition target, int durationTicks) {
        EntityPosition end = computeEnd();
        var newSegments = new ArrayList<>(segments);
        newSegments.add(new Segment(
                computeDelta(end.x(), target.x()),
                computeDelta(end.y(), target.y()),
                computeDelta(end.z(), target.z()),
                durationTicks));
        return new Motion(start, startTick, newSegments);
    }

    /** Like {@link #withSegmentTo}, with the shortest duration that does not exceed {@code blocksPerSecond}. */
    public Motion withSegmentAtSpeed(EntityPosition target, double blocksPerSecond) {
        if (!(blocksPerSecond > 0)) {
            throw new IllegalArgumentException("blocksPerSecond must be positive: blocksPerSecond=" + blocksPerSecond);
        }
        double durationTicks = computeEnd().computeDistanceBlocks(target) * TICKS_PER_SECOND / blocksPerSecond;
        return withSegmentTo(target, Math.max(1, (int) Math.ceil(durationTicks)));
    }

    /** This is the one definition of a position, which the SDKs repeat. Its intermediate values are below 2^53. */
    public EntityPosition computePosition(long tick) {
        EntityPosition origin = start;
        long elapsedTicks = Math.max(tick, startTick) - startTick;
        for (Segment segment : segments) {
            if (elapsedTicks < segment.durationTicks()) {
                return segment.computePosition(origin, elapsedTicks);
            }
            origin = segment.computeEnd(origin);
            elapsedTicks -= segment.durationTicks();
        }
        return origin;
    }

    public EntityPosition computeEnd() {
        return computePosition(Long.MAX_VALUE);
    }

    /** Returns the tick from which the entity rests. */
    public long computeEndTick() {
        long endTick = startTick;
        for (Segment segment : segments) {
            endTick += segment.durationTicks();
        }
        return endTick;
    }

    /** Returns the first tick from {@code firstTick} on whose position is outside {@code chunkId}, or {@link #NO_TICK}. */
    public long findExitTick(ResourceId chunkId, long firstTick) {
        if (isOutside(chunkId, firstTick)) {
            return firstTick;
        }
        long insideTick = firstTick;
        long endTick = startTick;
        for (Segment segment : segments) {
            endTick += segment.durationTicks();
            if (endTick > insideTick) {
                if (isOutside(chunkId, endTick)) {
                    return searchExitTick(chunkId, insideTick, endTick);
                }
                insideTick = endTick;
            }
        }
        return NO_TICK;
    }

    /** Each coordinate is monotonic within a segment, so the segment leaves the chunk once. */
    private long searchExitTick(ResourceId chunkId, long insideTick, long outsideTick) {
        long lowTick = insideTick;
        long highTick = outsideTick;
        while (highTick - lowTick > 1) {
            long middleTick = (lowTick + highTick) >>> 1;
            if (isOutside(chunkId, middleTick)) {
                highTick = middleTick;
            } else {
                lowTick = middleTick;
            }
        }
        return highTick;
    }

    private boolean isOutside(ResourceId chunkId, long tick) {
        return !computePosition(tick).getChunkId().equals(chunkId);
    }

    private static int computeDelta(long origin, long target) {
        return Math.clamp(target - origin, Integer.MIN_VALUE, Integer.MAX_VALUE);
    }
}
