package dev.wildhearth.cli.cluster;

import dev.wildhearth.backup.ClusterSource;
import dev.wildhearth.backup.FinalizationPoint;
import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.ClusterVersions;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.upgrade.Finalizer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "finalize",
        description =
                "Raises the cluster version to that of this release, once every node runs it. This enables the release's new features, and cannot be undone.")
final class FinalizeCommand implements Runnable {
    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Override
    public void run() {
        int version = Release.CURRENT.maxClusterVersion();
        try (Cluster cluster = directoryOption.openCluster()) {
            var versions = new ClusterVersions(
                    cluster.fetchStatuses(cluster.getConfig().getAllNodes()));
            versions.requireCompatibleRelease(Release.CURRENT);
            int highestVersion = versions.findHighestSupportedVersion().orElse(version);
            if (highestVersion > version) {
                throw new ClusterException(
                        "nodes run a later release; run the command from its archive: release=%s supported_versions=%s highest_version=%d"
                                .formatted(Release.CURRENT.name(), Release.CURRENT.formatRange(), highestVersion));
            }
            if (versions.findActiveVersion().orElse(version) < version) {
                recordFinalizationPoint(cluster, version);
            }
            Finalizer.Result result = new Finalizer(cluster.getAdminContext(), version)
                    .finalizeVersion()
                    .join();
            if (!result.isSuccessful()) {
                throw new ClusterException(describeFailure(result, version));
            }
            directoryOption.getOutput().printf("The cluster version is %d.%n", version);
        }
    }

    /** A failure does not stop the finalization, which needs neither a log leader nor a writable directory. */
    private void recordFinalizationPoint(Cluster cluster, int version) {
        try {
            FinalizationPoint.recordPoint(new ClusterSource(cluster, OptionalLong.empty(), (_, _, _) -> {}), version);
        } catch (IOException | UncheckedIOException | ClusterException | ConfigurationException e) {
            directoryOption
                    .getOutput()
                    .println(
                            "Warning: moments that `backup follow` has not saved yet will restore with the new version: "
                                    + e.getMessage());
        }
    }

    private static String describeFailure(Finalizer.Result result, int version) {
        String summary = switch (result.step()) {
            case CHECK -> "nothing was changed; upgrade, start or remove these nodes, and repeat the command";
            case PREPARE -> "only some nodes have prepared the version, and those cannot go back; repeat the command";
            case ACTIVATE ->
                "every node has prepared the version, but these have not confirmed its activation; repeat the command";
        };
        return "%s: version=%d%n%s"
                .formatted(
                        summary,
                        version,
                        result.failures().entrySet().stream()
                                .map(failure -> failure.getKey() + ": " + failure.getValue())
                                .collect(Collectors.joining("\n")));
    }
}
