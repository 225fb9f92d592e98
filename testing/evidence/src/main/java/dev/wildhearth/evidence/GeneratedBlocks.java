package dev.wildhearth.evidence;

import dev.wildhearth.checker.format.Digests;
import dev.wildhearth.checker.format.TerrainBlocks;
import dev.wildhearth.checker.format.TerrainDecoder;
import dev.wildhearth.world.BlockPosition;
import dev.wildhearth.world.NaturalBlocks;
import dev.wildhearth.world.ResourceId;
import dev.wildhearth.world.TerrainGenerator;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;

/** A chunk's generated blocks. They are never encoded, since that costs several times as much as generating them. */
final class GeneratedBlocks implements TerrainBlocks {
    private static final int BLOCK_COUNT =
            TerrainGenerator.MAX_HEIGHT * BlockPosition.CHUNK_SIDE * BlockPosition.CHUNK_SIDE;
    private static final int SECTION_BLOCKS = 4096;
    private static final ThreadLocal<int[]> BLOCK_BUFFER = ThreadLocal.withInitial(() -> new int[BLOCK_COUNT]);

    private final TerrainGenerator generator;
    private final ResourceId chunkId;
    /** Only the sections that were read, because the checker keeps every chunk of a partition. */
    private final Int2ObjectMap<char[]> sections = new Int2ObjectArrayMap<>();

    private GeneratedBlocks(TerrainGenerator generator, ResourceId chunkId) {
        this.generator = generator;
        this.chunkId = chunkId;
    }

    static TerrainBlocks of(TerrainGenerator generator, ResourceId chunkId) {
        return generator.isBuiltIn()
                ? new GeneratedBlocks(generator, chunkId)
                : new TerrainDecoder(generator.generateTerrain(chunkId).getEncoding());
    }

    @Override
    public int getBlock(int blockIndex) {
        return blockIndex >= BLOCK_COUNT
                ? NaturalBlocks.AIR
                : sections.computeIfAbsent(blockIndex / SECTION_BLOCKS, this::generateSection)[
                        blockIndex % SECTION_BLOCKS];
    }

    @Override
    public int computeDigest() {
        return Digests.digestBlocks(0, generateBlocks());
    }

    private char[] generateSection(int sectionIndex) {
        int[] blockTypes = generateBlocks();
        char[] section = new char[SECTION_BLOCKS];
        for (int index = 0; index < SECTION_BLOCKS; index++) {
            section[index] = (char) blockTypes[sectionIndex * SECTION_BLOCKS + index];
        }
        return section;
    }

    /** The result is valid until this thread's next call. */
    private int[] generateBlocks() {
        int[] blockTypes = BLOCK_BUFFER.get();
        generator.generateBlocks(chunkId, blockTypes);
        return blockTypes;
    }
}
