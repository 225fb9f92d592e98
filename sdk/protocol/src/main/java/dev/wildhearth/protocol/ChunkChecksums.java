package dev.wildhearth.protocol;

import java.nio.ByteBuffer;
import java.util.zip.CRC32;

/**
 * Computes {@code CachedChunks.checksums}: the terrain's CRC-32 plus a hash of each changed block. It decodes no terrain,
 * and does not depend on the order of the changes.
 */
public final class ChunkChecksums {
    private static final int MULTIPLIER = 0x9E3779B1;

    private ChunkChecksums() {}

    /** Requires that {@code chunk} changes no block twice. */
    public static int computeChecksum(ChunkSnapshot chunk) {
        int checksum = hashTerrain(chunk.getTerrain().asReadOnlyByteBuffer());
        for (int index = 0; index < chunk.getBlockChangesCount(); index++) {
            checksum += hashChange(chunk.getBlockChanges(index));
        }
        return checksum;
    }

    public static int hashTerrain(ByteBuffer terrain) {
        var crc = new CRC32();
        crc.update(terrain);
        return (int) crc.getValue();
    }

    public static int hashChange(int blockChange) {
        return mixBits(mixBits(blockChange + 1));
    }

    private static int mixBits(int value) {
        int product = value * MULTIPLIER;
        return product ^ (product >>> 15);
    }
}
