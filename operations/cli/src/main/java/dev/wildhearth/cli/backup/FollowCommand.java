package dev.wildhearth.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.ContinuousBackup;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cluster.log.LogHead;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a continuous backup until it is stopped. It waits out the cluster's outages, and fails at a gap or a rollback. */
@Command(name = "follow", description = "Keeps a continuous backup current, from which any moment can be restored.")
final class FollowCommand implements Callable<Void> {
    @CommandLine.Spec
    private CommandLine.Model.@Nullable CommandSpec command;

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Mixin
    private final RateOption rate = new RateOption();

    @Option(
            names = "--output",
            required = true,
            paramLabel = "BACKUP",
            description = "A new directory, or this world's continuous backup.")
    private @Nullable Path outputDirectory;

    @Option(
            names = "--interval",
            paramLabel = "DURATION",
            defaultValue = "10s",
            description = "Time between change files.")
    private Duration interval = Duration.ZERO;

    @Option(
            names = "--full-interval",
            paramLabel = "DURATION",
            defaultValue = "24h",
            description = "Time between full backups.")
    private Duration fullInterval = Duration.ZERO;

    @Option(
            names = "--keep",
            paramLabel = "DURATION",
            defaultValue = "7d",
            description = "Deletes what only restores to earlier times need.")
    private Duration retention = Duration.ZERO;

    @Option(
            names = "--start-with-full",
            description = "Takes a full backup first, as is necessary after a gap or a rollback.")
    private boolean startsWithFull;

    @Override
    public Void call() throws IOException, InterruptedException {
        CommandLine commandLine = requireNonNull(command).commandLine();
        if (interval.toSeconds() < 1) {
            throw new CommandLine.ParameterException(commandLine, "--interval must be at least 1s");
        }
        OptionalLong bytesPerSecond = rate.getBytesPerSecond();
        try (Cluster cluster = directoryOption.openCluster();
                var backup = new ContinuousBackup(
                        new ClusterSource(cluster, bytesPerSecond, new ProgressPrinter(commandLine.getOut())),
                        requireNonNull(outputDirectory).toAbsolutePath(),
                        new ContinuousBackup.Schedule(interval, fullInterval, retention))) {
            if (startsWithFull) {
                backup.writeFullBackup();
            }
            boolean didClocksDiffer = false;
            while (true) {
                long startNanos = System.nanoTime();
                try {
                    ContinuousBackup.Update update = backup.updateSeries();
                    LogHead head = update.head();
                    boolean doClocksDiffer = !update.hostTime().agreesWith(head.wallClockMillis());
                    if (doClocksDiffer && !didClocksDiffer) {
                        commandLine
                                .getErr()
                                .printf(
                                        "warning: the clocks of the commit log and this host differ, so a restore may refuse --time: log_time=%s host_time=%s%n",
                                        head.getTime(),
                                        Instant.ofEpochMilli(update.hostTime().wallClockMillis()));
                    }
                    didClocksDiffer = doClocksDiffer;
                    commandLine.getOut().printf("Backed up: time=%s position=%d%n", head.getTime(), head.position());
                } catch (ClusterException e) {
                    commandLine.getErr().println("warning: will try again: " + e.getMessage());
                }
                Thread.sleep(interval.minusNanos(System.nanoTime() - startNanos));
            }
        }
    }
}
