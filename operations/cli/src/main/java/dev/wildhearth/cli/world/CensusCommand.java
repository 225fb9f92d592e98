package dev.wildhearth.cli.world;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.store.Census;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "census",
        description = {
            "Counts every item at one log position.",
            "Exits with 1 if a unique item or an entity exists twice."
        })
final class CensusCommand implements Callable<Integer> {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--json", description = "Prints JSON instead of a table.")
    private boolean printsJson;

    @Override
    public Integer call() throws IOException {
        Census census;
        try (Cluster cluster = directoryOption.openCluster()) {
            census = AdminSession.open(cluster).takeCensus();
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

    private static void printTable(Census census, PrintWriter output) {
        output.printf(
                "Position %d: %,d written chunks and player records%n", census.position(), census.resourceCount());
        output.printf("%-10s %20s%n", "ITEM TYPE", "COUNT");
        census.totalsByType().forEach((type, itemCount) -> output.printf("%-10d %,20d%n", type, itemCount));
        output.printf(
                "Unique items and entities: %,d; duplicated ids: %s%n",
                census.uniqueItemCount(), census.duplicateUniqueIds().isEmpty() ? "none" : census.duplicateUniqueIds());
    }
}
