package dev.wildhearth.cli.world;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.log.LogAdminClient;
import dev.wildhearth.cluster.log.PartitionViewClient;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.cluster.store.StoreAdminClient;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeContext;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "census",
        description = {"Counts every item at one log position.", "Exits with 1 if a unique item exists twice."})
final class CensusCommand implements Callable<Integer> {
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(15);

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException {
        Census census;
        try (Cluster cluster = directoryOption.openCluster()) {
            census = takeCensus(cluster.getAdminContext(), cluster.getWorldSettings());
        }
        if (printsJson) {
            var mapper = new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
            directoryOption
                    .getOutput()
                    .println(mapper.writerWithDefaultPrettyPrinter().writeValueAsString(census));
        } else {
            printTable(census, directoryOption.getOutput());
        }
        return census.duplicateUniqueIds().isEmpty() ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }

    private static Census takeCensus(NodeContext context, WorldSettings world) {
        var marker = new CompletableFuture<Long>();
        CompletableFuture<Census> census = marker.thenCompose(position ->
                new StoreAdminClient(context, world, new PartitionViewClient(context)).takeCensus(position));
        context.loop().execute(() -> {
            new LogAdminClient(context).appendMarker(marker::complete);
            context.loop()
                    .schedule(
                            MARKER_TIMEOUT,
                            () -> marker.completeExceptionally(
                                    new IOException("the commit log did not answer; check `cluster status`: timeout_s="
                                            + MARKER_TIMEOUT.toSeconds())));
        });
        return census.join();
    }

    private static void printTable(Census census, PrintWriter output) {
        output.printf(
                "Position %d: %,d written chunks and player records%n", census.position(), census.resourceCount());
        output.printf("%-10s %20s%n", "ITEM TYPE", "COUNT");
        census.totalsByType().forEach((type, itemCount) -> output.printf("%-10d %,20d%n", type, itemCount));
        output.printf(
                "Unique items: %,d; duplicated ids: %s%n",
                census.uniqueItemCount(), census.duplicateUniqueIds().isEmpty() ? "none" : census.duplicateUniqueIds());
    }
}
