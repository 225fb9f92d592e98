package dev.wildhearth.cli.world;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.WorldSettings;

/** Validates the {@code --partition} options. */
final class PartitionNumbers {
    private PartitionNumbers() {}

    static void validatePartition(int partition, WorldSettings world) {
        if (partition < 0 || partition >= world.partitionCount()) {
            throw new ConfigurationException(
                    "--partition must be from 0 to %d: partition=%d".formatted(world.partitionCount() - 1, partition));
        }
    }
}
