package dev.wildhearth.bench.bot;

import dev.wildhearth.runtime.config.ConfigurationException;
import java.nio.file.Path;

/** One of {@code count} equal shares of a scenario's players. */
public record ShardId(int index, int count) {
    public ShardId {
        if (index < 0 || index >= count) {
            throw new ConfigurationException(
                    "shard index must be from 0 to count-1: index=%d count=%d".formatted(index, count));
        }
    }

    public static Path resolveDirectory(Path parentDirectory, int shardIndex) {
        return parentDirectory.resolve("shard-" + shardIndex);
    }
}
