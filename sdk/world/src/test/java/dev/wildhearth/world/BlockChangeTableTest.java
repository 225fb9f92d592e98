package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.world.Mutation.SetBlock;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class BlockChangeTableTest {
    @Test
    void matchesMapAtEverySize() {
        var random = new SplittableRandom(1);
        var table = new BlockChangeTable();
        var expectedTypes = new HashMap<Integer, Integer>();
        for (int count = 1; count <= 1 << 15; count++) {
            int blockIndex = random.nextInt(1 << 16);
            int blockType = List.of(0, 1, 65_535).get(random.nextInt(3));
            assertThat(table.getType(blockIndex))
                    .isEqualTo(expectedTypes.getOrDefault(blockIndex, BlockChangeTable.UNCHANGED));

            table.setType(blockIndex, blockType);
            expectedTypes.put(blockIndex, blockType);

            assertThat(table.size()).isEqualTo(expectedTypes.size());
            if (Integer.bitCount(count) == 1) {
                Map<Integer, Integer> actualTypes = Arrays.stream(table.packChanges())
                        .mapToObj(SetBlock::unpack)
                        .collect(Collectors.toMap(SetBlock::blockIndex, SetBlock::blockType));
                assertThat(actualTypes).isEqualTo(expectedTypes);
            }
        }
    }
}
