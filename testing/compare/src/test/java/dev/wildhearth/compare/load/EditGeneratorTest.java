package dev.wildhearth.compare.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EditGeneratorTest {
    private static final int EDIT_COUNT = 100_000;
    private static final int PLAYER_COUNT = 1000;

    @Test
    void mixesOneToFourDistinctChunksAndConservesItems() {
        int[] editCountsBySize = new int[5];
        for (ChunkEdit edit : generateEdits(Workload.TOWN)) {
            int size = edit.chunkIndexes().length;
            editCountsBySize[size]++;
            assertThat(IntStream.of(edit.chunkIndexes()).distinct().count()).isEqualTo(size);
            assertThat(IntStream.range(0, size).map(edit::getItemDelta).sum()).isZero();
        }

        assertThat(IntStream.of(editCountsBySize)
                        .mapToDouble(count -> (double) count / EDIT_COUNT)
                        .toArray())
                .containsExactly(new double[] {0, 0.75, 0.25 / 3, 0.25 / 3, 0.25 / 3}, within(0.01));
    }

    @Test
    void selectsTownChunksByZipfRank() {
        Map<Integer, Long> counts = generateEdits(Workload.TOWN).stream()
                .collect(Collectors.groupingBy(edit -> edit.chunkIndexes()[0], Collectors.counting()));

        assertThat(counts).containsOnlyKeys(IntStream.range(0, 30).boxed().toList());
        assertThat((double) counts.get(0) / counts.get(9)).isCloseTo(10, within(1.0));
    }

    @Test
    void selectsSpreadChunksUniformly() {
        var generator = new EditGenerator(Workload.SPREAD, PLAYER_COUNT, new SplittableRandom(1));
        Map<Integer, Long> countsByTenth = Stream.generate(generator::generateEdit)
                .limit((long) EDIT_COUNT * EditGenerator.CONSECUTIVE_EDIT_COUNT)
                .collect(Collectors.groupingBy(edit -> edit.chunkIndexes()[0] / 20_000, Collectors.counting()));

        assertThat(countsByTenth.values())
                .hasSize(10)
                .allSatisfy(count ->
                        assertThat(count / EditGenerator.CONSECUTIVE_EDIT_COUNT).isBetween(9500L, 10_500L));
    }

    private static List<ChunkEdit> generateEdits(Workload workload) {
        var generator = new EditGenerator(workload, PLAYER_COUNT, new SplittableRandom(1));
        return Stream.generate(generator::generateEdit).limit(EDIT_COUNT).toList();
    }
}
