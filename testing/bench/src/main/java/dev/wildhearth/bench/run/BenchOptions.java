package dev.wildhearth.bench.run;

import dev.wildhearth.bench.cluster.ClusterOptions;
import dev.wildhearth.bench.scenario.ScenarioSource;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * How a scenario is run.
 *
 * @param runningCluster the directory of a cluster to use; otherwise the run starts its own
 * @param pluginJars hold the scenario's bot class, and are installed on the run's own cluster
 * @param shardCount the number of bot processes, or 0 to choose it
 * @param listenAddress where shards on other machines connect; otherwise the run starts its own
 * @param externalFaultsFile lists the faults that another tool injects in place of the scenario's
 * @param awaitsExternalRestarts whether to wait for an operator to restart the nodes of other machines
 */
public record BenchOptions(
        ScenarioSource source,
        OutputDirectory output,
        ClusterOptions cluster,
        Optional<Path> runningCluster,
        List<Path> pluginJars,
        int shardCount,
        Optional<InetSocketAddress> listenAddress,
        Optional<Long> randomFaultSeed,
        Optional<Path> externalFaultsFile,
        boolean awaitsExternalRestarts) {
    public static BenchOptions createLocal(ScenarioSource source, Path outputDirectory, ClusterOptions cluster) {
        return new BenchOptions(
                source,
                new OutputDirectory(outputDirectory),
                cluster,
                Optional.empty(),
                List.of(),
                0,
                Optional.empty(),
                Optional.empty(),
                Optional.empty(),
                false);
    }
}
