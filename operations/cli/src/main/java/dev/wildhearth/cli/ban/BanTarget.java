package dev.wildhearth.cli.ban;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.edit.BanClient;
import dev.wildhearth.cluster.placement.PlacementClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.world.Ban;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** The player of a ban, kick or unban command. */
final class BanTarget {
    @Option(names = "--player", required = true, paramLabel = "ID", description = "The player id.")
    long playerId;

    /** Commits the result of {@code banFactory}, which validates the options, and returns whether the player was banned. */
    boolean setBan(DirectoryOption directory, Supplier<Optional<Ban>> banFactory)
            throws IOException, InterruptedException {
        try (Cluster cluster = directory.openCluster()) {
            Optional<Ban> ban = banFactory.get();
            NodeRuntime runtime = cluster.getAdminRuntime();
            NodeContext context = runtime.getContext();
            return runtime.submitTask(() -> new BanClient(context, new PlacementClient(context)))
                    .get()
                    .setBan(playerId, ban)
                    .get();
        } catch (IllegalArgumentException e) {
            throw new ConfigurationException("invalid option: " + e.getMessage(), e);
        } catch (ExecutionException e) {
            throw new ClusterException(
                    String.valueOf(requireNonNull(e.getCause()).getMessage()), e);
        }
    }
}
