package dev.wildhearth.cluster.log;

import dev.wildhearth.cluster.store.ChunkSizes;
import dev.wildhearth.codec.Codec;
import dev.wildhearth.codec.Codecs;
import dev.wildhearth.world.ResourceId;
import java.util.List;

/**
 * Part of a bulk load, which the commit log orders among one partition's records. At its position, every copy fills
 * those of {@code chunks} that were neither written nor loaded before. Their versions stay 0 and their blocks stay the
 * generator's, so a step conflicts with no lease or view, and repeating it changes nothing.
 *
 * @param chunks in ascending order of their ids
 */
public record LoadStep(List<Entry> chunks) {
    public static final Codec<LoadStep> CODEC = Codecs.derive(LoadStep.class);

    /** Bounds the memory of a step, and the time for which it delays its partition's later records. */
    public static final int MAX_BYTES = 16 << 20;

    /** The assumed size of a chunk's terrain, to which no padding brings a chunk down. */
    private static final int MIN_CHUNK_BYTES = 8 << 10;

    /** A chunk and its stored size. */
    public record Entry(ResourceId chunkId, int chunkBytes) {
        public int estimateBytes() {
            return Math.max(MIN_CHUNK_BYTES, chunkBytes);
        }
    }

    public LoadStep {
        chunks = List.copyOf(chunks);
        long previousKey = -1;
        long byteCount = 0;
        for (Entry entry : chunks) {
            byteCount += entry.estimateBytes();
            if (!entry.chunkId().isChunk()
                    || entry.chunkId().value() <= previousKey
                    || entry.chunkBytes() < 0
                    || entry.chunkBytes() > ChunkSizes.MAX_BYTES
                    || byteCount > MAX_BYTES) {
                throw new IllegalArgumentException(
                        "a step must have ascending chunks of valid sizes: entry=%s byteCount=%d maxBytes=%d"
                                .formatted(entry, byteCount, MAX_BYTES));
            }
            previousKey = entry.chunkId().value();
        }
    }
}
