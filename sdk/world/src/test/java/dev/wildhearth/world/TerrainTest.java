package dev.wildhearth.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.codec.DecodingException;
import dev.wildhearth.world.Mutation.SetBlock;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TerrainTest {
    private static final int BLOCK_COUNT = 1 << 16;
    private static final TerrainGenerator GENERATOR = new TerrainGenerator(WorldSettings.DEFAULTS);

    @Test
    void matchesSizesOfPlayedChunks() {
        var random = new Random(7);
        int chunkCount = 300;
        long compressedBytes = 0;
        long uncompressedBytes = 0;
        for (int count = 0; count < chunkCount; count++) {
            Terrain terrain = GENERATOR.generateTerrain(ResourceId.ofChunk(random.nextInt(6325), random.nextInt(6325)));
            int[] blocks = readBlocks(terrain);
            assertThat(Arrays.stream(blocks, TerrainGenerator.MAX_HEIGHT << 8, BLOCK_COUNT)
                            .sum())
                    .isZero();
            compressedBytes += terrain.getEncoding().length;
            uncompressedBytes += terrain.estimateHeapBytes() - terrain.getEncoding().length;
        }

        assertThat(compressedBytes / chunkCount).isBetween(5_000L, 6_000L);
        assertThat(uncompressedBytes / chunkCount).isBetween(49_000L, 52_000L);
    }

    /** Stored edits are relative to these blocks. A generator that changes them needs a new version. */
    @Test
    void generatesReleasedBlocksForVersion1() {
        int[] hashes = IntStream.range(0, 40)
                .map(index -> Arrays.hashCode(
                        readBlocks(GENERATOR.generateTerrain(ResourceId.ofChunk(index * 151, index * 37)))))
                .toArray();

        assertThat(Arrays.hashCode(hashes)).isEqualTo(-183955173);
    }

    @Property(tries = 30, seed = "1")
    void appliesChangesWithAnyPaletteSize(@ForAll long seed) {
        var random = new Random(seed);
        Terrain terrain = GENERATOR.generateTerrain(ResourceId.ofChunk(3, 4));
        int[] expectedBlocks = readBlocks(terrain);
        int firstIndex = random.nextInt(BLOCK_COUNT - 6000);
        int[] changes = new int[random.nextInt(1500)];
        for (int index = 0; index < changes.length; index++) {
            var change = new SetBlock(firstIndex + random.nextInt(6000), random.nextInt(1 << 16));
            expectedBlocks[change.blockIndex()] = change.blockType();
            changes[index] = change.pack();
        }

        // Copies compact at different times, and are compared by their encodings.
        int splitIndex = changes.length / 2;
        assertThat(terrain.withChanges(Arrays.copyOf(changes, splitIndex))
                        .withChanges(Arrays.copyOfRange(changes, splitIndex, changes.length))
                        .getEncoding())
                .isEqualTo(terrain.withChanges(changes).getEncoding());
        assertThat(readBlocks(Terrain.wrap(terrain.withChanges(changes).getEncoding())))
                .isEqualTo(expectedBlocks);
    }

    @Property(tries = 500, seed = "2")
    void decodesOrRefusesCorruptEncoding(@ForAll long seed) {
        var random = new Random(seed);
        byte[] encoding = GENERATOR.generateTerrain(ResourceId.ofChunk(3, 4)).getEncoding();
        encoding[random.nextInt(encoding.length)] = (byte) random.nextInt();
        try {
            assertThat(readBlocks(Terrain.wrap(encoding))).hasSize(BLOCK_COUNT);
        } catch (DecodingException e) {
            assertThat(e).hasMessageContaining(":");
        }
    }

    private static int[] readBlocks(Terrain terrain) {
        return IntStream.range(0, BLOCK_COUNT).map(terrain::getBlock).toArray();
    }
}
