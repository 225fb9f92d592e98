package dev.wildhearth.world;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32;

/**
 * The terrain plug-ins that this process can use, by {@link WorldSettings#generatorVersion}. That number is the plug-in's
 * version followed by six digits of a checksum of sample chunks. It depends only on the plug-in's behaviour, so all worlds
 * of a process can share this table.
 */
public final class TerrainPlugins {
    static final int FIRST_GENERATOR_VERSION = 1_000_000;

    private static final int MAX_PLUGIN_VERSION = 2000;
    private static final int SAMPLE_COUNT = 16;
    private static final Map<Integer, TerrainPlugin> PLUGINS = new ConcurrentHashMap<>();

    private TerrainPlugins() {}

    /** Makes {@code plugin} available, and returns the generator version of its worlds. */
    public static int registerPlugin(TerrainPlugin plugin) {
        int version = plugin.getVersion();
        if (version < 1 || version > MAX_PLUGIN_VERSION) {
            throw new IllegalArgumentException(
                    "terrain version must be from 1 to %d: version=%d".formatted(MAX_PLUGIN_VERSION, version));
        }
        int generatorVersion =
                version * FIRST_GENERATOR_VERSION + (int) (computeChecksum(plugin) % FIRST_GENERATOR_VERSION);
        PLUGINS.putIfAbsent(generatorVersion, plugin);
        return generatorVersion;
    }

    public static boolean isRegistered(int generatorVersion) {
        return PLUGINS.containsKey(generatorVersion);
    }

    static TerrainPlugin getPlugin(int generatorVersion) {
        TerrainPlugin plugin = PLUGINS.get(generatorVersion);
        if (plugin == null) {
            throw new IllegalArgumentException(
                    "the world's terrain plug-in is not loaded: generator_version=" + generatorVersion);
        }
        return plugin;
    }

    /** Returns the type at each block index. */
    static int[] generateBlocks(TerrainPlugin plugin, long seed, ResourceId chunkId) {
        int[] blockTypes = new int[Terrain.SECTION_COUNT * Section.BLOCK_COUNT];
        plugin.generateChunk(seed, chunkId.getChunkX(), chunkId.getChunkZ(), blockTypes);
        int allBits = 0;
        for (int blockType : blockTypes) {
            allBits |= blockType;
        }
        if ((allBits & ~BlockDefinition.MAX_TYPE) != 0) {
            throw new IllegalArgumentException("generated block types must be from 0 to %d: chunkId=%s seed=%d"
                    .formatted(BlockDefinition.MAX_TYPE, chunkId, seed));
        }
        return blockTypes;
    }

    /** This function is part of the storage format. */
    private static long computeChecksum(TerrainPlugin plugin) {
        var checksum = new CRC32();
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            int[] blockTypes = generateBlocks(plugin, index, ResourceId.ofChunk(index * index * 27, index * 401));
            var encoding = ByteBuffer.allocate(Integer.BYTES * blockTypes.length);
            encoding.asIntBuffer().put(blockTypes);
            checksum.update(encoding);
        }
        return checksum.getValue();
    }
}
