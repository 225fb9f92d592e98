package dev.wildhearth.cli.world;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.world.WorldSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The repeatable {@code --partition} option. */
final class PartitionOption {
    @Option(
            names = "--partition",
            paramLabel = "NUMBER",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Selects only this partition. Repeatable.")
    private List<Integer> partitions = new ArrayList<>();

    static void validatePartition(int partition, WorldSettings world) {
        if (partition < 0 || partition >= world.partitionCount()) {
            throw new ConfigurationException(
                    "--partition must be from 0 to %d: partition=%d".formatted(world.partitionCount() - 1, partition));
        }
    }

    /** Returns the given partitions in ascending order, or {@code defaultPartitions} if the option is absent. */
    List<Integer> selectPartitions(WorldSettings world, IntStream defaultPartitions) {
        partitions.forEach(partition -> validatePartition(partition, world));
        return (partitions.isEmpty() ? defaultPartitions.boxed() : partitions.stream())
                .distinct()
                .sorted()
                .toList();
    }
}
