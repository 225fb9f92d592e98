package dev.wildhearth.cli.world;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.inspect.FormatOption;
import dev.wildhearth.cluster.log.PartitionHistory;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "branches",
        description = "Reports how the copies of each stopped partition differ, and the edits of each branch.")
final class BranchesCommand implements Callable<Integer> {
    private record Report(List<BranchReport> partitions) {}

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final FormatOption formatOption = new FormatOption();

    @Mixin
    private final PartitionOption partitionOption = new PartitionOption();

    @Override
    public Integer call() throws IOException {
        try (Cluster cluster = directoryOption.openCluster()) {
            AdminSession session = AdminSession.open(cluster);
            IntStream stoppedPartitions =
                    session.fetchLogStatus().stoppedPartitions().stream().mapToInt(PartitionHistory.Entry::partition);
            var report = new Report(partitionOption.selectPartitions(session.getWorld(), stoppedPartitions).stream()
                    .map(partition -> BranchFinder.createReport(session, partition))
                    .toList());
            directoryOption.getOutput().println(formatOption.formatReport(report));
        }
        return CommandLine.ExitCode.OK;
    }
}
