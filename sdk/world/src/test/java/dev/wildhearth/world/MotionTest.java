package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.codec.Codecs;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MotionTest {
    private static final EntityPosition START = new EntityPosition(8192, 2560, 8192);

    @Test
    void roundsEachCoordinateDownAndRestsAtBothEnds() {
        var motion = new Motion(START, 100, List.of(new Motion.Segment(10, 0, -10, 3), new Motion.Segment(0, 7, 0, 2)));
        assertThat(LongStream.of(0, 100, 101, 102, 103, 104, 105, 9999).mapToObj(motion::computePosition))
                .containsExactly(
                        START,
                        START,
                        new EntityPosition(8195, 2560, 8188),
                        new EntityPosition(8198, 2560, 8185),
                        new EntityPosition(8202, 2560, 8182),
                        new EntityPosition(8202, 2563, 8182),
                        new EntityPosition(8202, 2567, 8182),
                        new EntityPosition(8202, 2567, 8182));
        assertThat(motion.computeEndTick()).isEqualTo(105);
    }

    @Test
    void findsTheSameExitTickAsALinearSearch() {
        var random = new SplittableRandom(1);
        for (int iteration = 0; iteration < 3000; iteration++) {
            Motion motion = drawMotion(random);
            long firstTick = random.nextLong(motion.computeEndTick() + 5);
            ResourceId chunkId =
                    motion.computePosition(random.nextBoolean() ? firstTick : 0).getChunkId();
            long expectedTick = LongStream.rangeClosed(firstTick, Math.max(firstTick, motion.computeEndTick()))
                    .filter(tick -> !motion.computePosition(tick).getChunkId().equals(chunkId))
                    .findFirst()
                    .orElse(Motion.NO_TICK);
            assertThat(motion.findExitTick(chunkId, firstTick)).as("%s", motion).isEqualTo(expectedTick);
            assertThat(Codecs.derive(Motion.class)
                            .decode(Codecs.derive(Motion.class).encode(motion)))
                    .isEqualTo(motion);
        }
    }

    /** The TypeScript SDK's tests have the same motion and checksum. */
    @Test
    void computesExactPositionsAtTheLimitsOfCoordinatesSegmentsAndTicks() {
        long startTick = 36_000_000_000L;
        var motion = new Motion(
                new EntityPosition(4_294_967_295L, 65_535, 0),
                startTick,
                List.of(
                        new Motion.Segment(-65_536, -65_535, 65_535, 11_999),
                        new Motion.Segment(0, 0, 0, 7),
                        new Motion.Segment(1, 333, -65_533, 12_000),
                        new Motion.Segment(-10, 7, 3, 3)));
        long checksum = LongStream.range(startTick - 5, startTick + 24_020)
                .mapToObj(motion::computePosition)
                .flatMapToLong(position -> LongStream.of(position.x(), position.y(), position.z()))
                .reduce(0, (sum, value) -> (sum * 31 + value) % 1_000_000_007);
        assertThat(checksum).isEqualTo(9_771_767);
    }

    @Test
    void neverExceedsTheRequestedSpeed() {
        Motion motion = new Motion(START, 10, List.of()).withSegmentAtSpeed(START.addBlocks(3, 0, -4), 3);
        assertThat(motion.segments()).containsExactly(new Motion.Segment(768, 0, -1024, 34));
    }

    @Test
    void refusesInvalidPaths() {
        Motion rest = Motion.ofRest(START);
        assertThatThrownBy(() -> new Motion(START, 0, List.of(new Motion.Segment(0, -2561, 0, 1))))
                .hasMessageContaining("out of range");
        assertThatThrownBy(() -> rest.withSegmentTo(START.addBlocks(257, 0, 0), 1))
                .hasMessageContaining("256 blocks");
        assertThatThrownBy(() -> rest.withSegmentTo(START, 0)).hasMessageContaining("durationTicks=0");
        assertThatThrownBy(() -> rest.withSegmentAtSpeed(START, Double.NaN)).hasMessageContaining("blocksPerSecond");
        assertThatThrownBy(() -> START.addBlocks(Double.NaN, 0, 0)).hasMessageContaining("blocks=NaN");
        assertThatThrownBy(() -> new Motion(START, 0, Collections.nCopies(17, new Motion.Segment(0, 0, 0, 1))))
                .hasMessageContaining("segmentCount=17");
    }

    private static Motion drawMotion(SplittableRandom random) {
        List<Motion.Segment> segments = Stream.generate(() -> new Motion.Segment(
                        random.nextInt(-3000, 3000), 0, random.nextInt(-3000, 3000), random.nextInt(1, 40)))
                .limit(random.nextInt(5))
                .toList();
        return new Motion(
                START.addBlocks(random.nextDouble(64, 80), 0, random.nextDouble(64, 80)), random.nextInt(30), segments);
    }
}
