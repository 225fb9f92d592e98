package dev.wildhearth.cli.world;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.inspect.FormatOption;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "branches",
        description = "Reports how the copies of each stopped partition differ, and the edits of each branch.")
final class BranchesCommand implements Callable<Integer> {
    private record Report(List<BranchReport> partitions) {}

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final FormatOption formatOption = new FormatOption();

    @Option(
            names = "--partition",
            paramLabel = "NUMBER",
            showDefaultValue = CommandLine.Help.Visibility.NEVER,
            description = "Reports this partition instead, whether or not it is stopped. Repeatable.")
    private List<Integer> selectedPartitions = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
        try (Cluster cluster = directoryOption.openCluster()) {
            selectedPartitions.forEach(
                    partition -> PartitionNumbers.validatePartition(partition, cluster.getWorldSettings()));
            AdminSession session = AdminSession.open(cluster);
            Stream<Integer> partitions = selectedPartitions.isEmpty()
                    ? session.fetchLogStatus().stoppedPartitions().stream().map(PartitionHistory.Entry::partition)
                    : selectedPartitions.stream().distinct();
            var report = new Report(partitions
                    .map(partition -> BranchFinder.createReport(session, partition))
                    .toList());
            directoryOption.getOutput().println(formatOption.formatReport(report));
        }
        return CommandLine.ExitCode.OK;
    }
}
