package dev.wildhearth.world;

import static dev.wildhearth.world.NaturalBlocks.AIR;
import static dev.wildhearth.world.NaturalBlocks.COAL_ORE;
import static dev.wildhearth.world.NaturalBlocks.DIAMOND_ORE;
import static dev.wildhearth.world.NaturalBlocks.DIRT;
import static dev.wildhearth.world.NaturalBlocks.GRANITE;
import static dev.wildhearth.world.NaturalBlocks.GRASS;
import static dev.wildhearth.world.NaturalBlocks.GRAVEL;
import static dev.wildhearth.world.NaturalBlocks.LEAVES;
import static dev.wildhearth.world.NaturalBlocks.LOG;
import static dev.wildhearth.world.NaturalBlocks.SAND;
import static dev.wildhearth.world.NaturalBlocks.SLATE;
import static dev.wildhearth.world.NaturalBlocks.STONE;
import static dev.wildhearth.world.TerrainGenerator.SEA_LEVEL;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Fills one chunk below given surface heights with rock strata, ore veins, caves, soil, water and trees. */
final class TerrainBuilder {
    private static final int COLUMN_COUNT = 256;
    private static final int SLATE_HEIGHT = 56;
    private static final int SOIL_DEPTH = 4;
    /** Chosen so that a chunk compresses to the 5-6 KB of chunks in played worlds. */
    private static final int ORE_VEIN_COUNT = 505;

    /** Plain natural blocks are their own palette index; the two special ones follow. */
    private static final int[] PALETTE = IntStream.concat(
                    IntStream.rangeClosed(AIR, DIAMOND_ORE), IntStream.of(NaturalBlocks.BEDROCK, NaturalBlocks.WATER))
            .toArray();

    private static final byte BEDROCK_INDEX = DIAMOND_ORE + 1;
    private static final byte WATER_INDEX = DIAMOND_ORE + 2;
    private static final int[] POCKET_TYPES = {AIR, AIR, GRANITE, GRANITE, GRAVEL, DIRT};
    private static final int[] NEIGHBOR_OFFSETS = {1, -1, 16, -16, COLUMN_COUNT, -COLUMN_COUNT};

    private final int[] surfaceHeights;
    /** All blocks below this height are rock. */
    private final int rockHeight;

    private final byte[] blocks = new byte[TerrainGenerator.MAX_HEIGHT * COLUMN_COUNT];
    private long randomState;
    private int maxOccupiedHeight = SEA_LEVEL;

    TerrainBuilder(int[] surfaceHeights, long seed) {
        this.surfaceHeights = surfaceHeights;
        rockHeight = Arrays.stream(surfaceHeights).min().orElseThrow() - SOIL_DEPTH;
        randomState = seed;
    }

    Terrain build() {
        fillBlocks();
        return Terrain.ofEncodedSections(this::encodeSection);
    }

    /** Only the layers with bedrock or water use the palette, because a loop without a lookup is vectorized. */
    void buildBlocks(int[] blockTypes) {
        fillBlocks();
        for (int index = 0; index < blocks.length; index++) {
            blockTypes[index] = blocks[index];
        }
        Arrays.fill(blockTypes, 0, COLUMN_COUNT, PALETTE[BEDROCK_INDEX]);
        for (int index = rockHeight * COLUMN_COUNT; index < (SEA_LEVEL + 1) * COLUMN_COUNT; index++) {
            blockTypes[index] = PALETTE[blocks[index]];
        }
    }

    private void fillBlocks() {
        Arrays.fill(blocks, 0, SLATE_HEIGHT * COLUMN_COUNT, (byte) SLATE);
        Arrays.fill(blocks, SLATE_HEIGHT * COLUMN_COUNT, rockHeight * COLUMN_COUNT, (byte) STONE);
        for (int count = ORE_VEIN_COUNT; count > 0; count--) {
            addOreVein();
        }
        for (int count = 8 + nextRandomInt(12); count > 0; count--) {
            addPocket();
        }
        Arrays.fill(blocks, 0, COLUMN_COUNT, BEDROCK_INDEX);
        for (int columnIndex = 0; columnIndex < COLUMN_COUNT; columnIndex++) {
            addSurface(columnIndex);
        }
        for (int count = nextRandomInt(4); count > 0; count--) {
            addTree();
        }
    }

    private void addOreVein() {
        int rockBlockCount = rockHeight * COLUMN_COUNT;
        int blockIndex = nextRandomInt(rockBlockCount);
        // Ores are numbered by rarity, and the rarer ones occur only at depth.
        int oreTypeCount = 2 + 4 * (rockBlockCount - 1 - blockIndex) / rockBlockCount;
        byte oreType = (byte) (COAL_ORE + nextRandomInt(1 + nextRandomInt(oreTypeCount)));
        for (int count = 2 + nextRandomInt(8); count > 0 && blockIndex >= 0 && blockIndex < rockBlockCount; count--) {
            blocks[blockIndex] = oreType;
            blockIndex += NEIGHBOR_OFFSETS[nextRandomInt(NEIGHBOR_OFFSETS.length)];
        }
    }

    private void addPocket() {
        int radius = 2 + nextRandomInt(3);
        int centerY = radius + nextRandomInt(rockHeight - 2 * radius);
        fillSphere(nextRandomInt(COLUMN_COUNT), centerY, radius, POCKET_TYPES[nextRandomInt(POCKET_TYPES.length)]);
    }

    private void addSurface(int columnIndex) {
        int height = surfaceHeights[columnIndex];
        int groundType = TerrainGenerator.getGroundType(height);
        fillColumn(columnIndex, rockHeight, height - SOIL_DEPTH, STONE);
        fillColumn(columnIndex, height - SOIL_DEPTH + 1, height - 1, groundType == SAND ? SAND : DIRT);
        fillColumn(columnIndex, height, height, groundType);
        fillColumn(columnIndex, height + 1, SEA_LEVEL, WATER_INDEX);
        maxOccupiedHeight = Math.max(maxOccupiedHeight, height);
    }

    private void addTree() {
        int crownRadius = 2;
        int columnIndex = (crownRadius + nextRandomInt(12)) * 16 + crownRadius + nextRandomInt(12);
        int height = surfaceHeights[columnIndex];
        if (blocks[height * COLUMN_COUNT + columnIndex] == GRASS) {
            int crownY = height + 4 + nextRandomInt(3);
            fillSphere(columnIndex, crownY, crownRadius, LEAVES);
            fillColumn(columnIndex, height + 1, crownY, LOG);
            maxOccupiedHeight = Math.max(maxOccupiedHeight, crownY + crownRadius);
        }
    }

    private void fillColumn(int columnIndex, int minY, int maxY, int paletteIndex) {
        for (int y = minY; y <= maxY; y++) {
            blocks[y * COLUMN_COUNT + columnIndex] = (byte) paletteIndex;
        }
    }

    private void fillSphere(int columnIndex, int centerY, int radius, int paletteIndex) {
        int centerX = columnIndex % 16;
        int centerZ = columnIndex / 16;
        for (int y = centerY - radius; y <= centerY + radius; y++) {
            for (int z = Math.max(0, centerZ - radius); z <= Math.min(15, centerZ + radius); z++) {
                int remainingSquare =
                        radius * radius + 1 - (y - centerY) * (y - centerY) - (z - centerZ) * (z - centerZ);
                for (int x = Math.max(0, centerX - radius); x <= Math.min(15, centerX + radius); x++) {
                    if ((x - centerX) * (x - centerX) <= remainingSquare) {
                        blocks[y * COLUMN_COUNT + z * 16 + x] = (byte) paletteIndex;
                    }
                }
            }
        }
    }

    private byte[] encodeSection(int sectionIndex) {
        int offset = sectionIndex * Section.BLOCK_COUNT;
        if (offset > maxOccupiedHeight * COLUMN_COUNT) {
            return new byte[0];
        }
        return new Section(PALETTE, Arrays.copyOfRange(blocks, offset, offset + Section.BLOCK_COUNT)).encode();
    }

    /** A counter-based generator, because the JDK does not promise the same bounded values in every release. */
    private int nextRandomInt(int bound) {
        return (int) (((HashCommon.murmurHash3(++randomState) >>> 32) * bound) >>> 32);
    }
}
