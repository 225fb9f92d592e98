package dev.wildhearth.cli.cluster;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.LeaderChanger;
import dev.wildhearth.runtime.NodeId;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "transfer-leadership", description = "Makes a lock or commit log replica the leader of its group.")
final class TransferLeadershipCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The replica that is to lead.")
    private @Nullable NodeId target;

    @Option(names = "--timeout", paramLabel = "DURATION", defaultValue = "30s", description = "How long to try.")
    private Duration timeout = Duration.ZERO;

    @Override
    public void run() {
        try (Cluster cluster = directoryOption.openCluster()) {
            new LeaderChanger(cluster, requireNonNull(target)).transferLeadership(timeout);
            directoryOption.getOutput().printf("%s leads.%n", target);
        }
    }
}
