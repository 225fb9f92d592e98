package dev.wildhearth.cli.world;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.inspect.FormatOption;
import dev.wildhearth.cluster.store.ComparisonProgress;
import dev.wildhearth.cluster.store.ComparisonProgress.PartitionProgress;
import dev.wildhearth.cluster.store.ComparisonProgress.Result;
import dev.wildhearth.launcher.AdminSession;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.world.WorldSettings;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "compare",
        description = {
            "Compares the copies of each partition now, and replaces a copy that differs from the others.",
            "The stores continue if this command is interrupted. Exits with 1 if a partition is stopped or a copy could not take part."
        })
final class CompareCopiesCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
    private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

    /** {@code findings} omits the partitions whose copies matched at once. */
    private record Report(long matchedPartitionCount, int partitionCount, long hashedBytes, List<Finding> findings) {}

    private record Finding(int partition, String result, List<String> replacedStores, List<String> uncomparedStores) {}

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final FormatOption formatOption = new FormatOption();

    @Mixin
    private final PartitionOption partitionOption = new PartitionOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        Report report;
        try (Cluster cluster = directoryOption.openCluster()) {
            WorldSettings world = cluster.getWorldSettings();
            report = compareCopies(
                    AdminSession.open(cluster),
                    partitionOption.selectPartitions(world, IntStream.range(0, world.partitionCount())));
        }
        directoryOption.getOutput().println(formatOption.formatReport(report));
        return report.matchedPartitionCount() == report.partitionCount()
                ? CommandLine.ExitCode.OK
                : CommandLine.ExitCode.SOFTWARE;
    }

    private Report compareCopies(AdminSession session, List<Integer> partitions) throws InterruptedException {
        long afterPosition = session.fetchLogStatus().position();
        ComparisonProgress progress = pollProgress(session, partitions, afterPosition);
        long hashedBytes = 0;
        long lastPrintNanos = System.nanoTime();
        while (!progress.isFinished()) {
            Thread.sleep(POLL_INTERVAL);
            long previousBytes = progress.hashedBytes();
            progress = pollProgress(session, partitions, afterPosition);
            hashedBytes += Math.max(0, progress.hashedBytes() - previousBytes);
            if (!formatOption.printsJson && System.nanoTime() - lastPrintNanos >= PROGRESS_INTERVAL_NANOS) {
                lastPrintNanos = System.nanoTime();
                directoryOption
                        .getOutput()
                        .printf(
                                "Compared %d of %d partitions, %,d MiB%n",
                                partitions.size() - progress.countPartitions(Result.PENDING),
                                partitions.size(),
                                hashedBytes >> 20);
            }
        }
        return new Report(
                progress.countPartitions(Result.MATCHED),
                partitions.size(),
                hashedBytes,
                progress.partitions().stream()
                        .filter(partition -> partition.result() != Result.MATCHED
                                || !partition.replacedStores().isEmpty())
                        .map(CompareCopiesCommand::createFinding)
                        .toList());
    }

    private static ComparisonProgress pollProgress(AdminSession session, List<Integer> partitions, long afterPosition) {
        return ComparisonProgress.pollStores(
                        session.getStoreClient(), session.fetchLogStatus().partitionMap(), partitions, afterPosition)
                .join();
    }

    private static Finding createFinding(PartitionProgress partition) {
        return new Finding(
                partition.partition(),
                partition.result().name().toLowerCase(Locale.ROOT),
                partition.replacedStores().stream().map(NodeId::toString).toList(),
                partition.uncomparedStores().stream().map(NodeId::toString).toList());
    }
}
