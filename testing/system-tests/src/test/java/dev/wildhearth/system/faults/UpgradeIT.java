package dev.wildhearth.system.faults;

import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.Release;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link UpgradeScenario} on a cluster of the previous release. The bots and the checker need the new build. */
@Tag("long-running")
class UpgradeIT {
    private static final Duration TIMEOUT = Duration.ofMinutes(12);

    @Test
    void promisesHoldDuringUpgrade(@TempDir Path directory) throws IOException {
        Optional<Build> previousRelease = Build.findPreviousRelease(directory.resolve("old"));
        int oldVersion = previousRelease.isPresent()
                ? previousRelease.get().readMaxClusterVersion()
                : Release.CURRENT.minClusterVersion();
        Build oldBuild = previousRelease.isPresent()
                ? previousRelease.get()
                : Build.createWithRange(directory.resolve("old"), oldVersion, oldVersion);
        // A build that has no addition yet must finalize too.
        Build newBuild = Build.createWithRange(directory.resolve("new"), oldVersion, oldVersion + 1);
        Path root = directory.resolve("cluster");
        Path outputFile = directory.resolve("scenario.out");
        try (var _ = Cluster.openTemporary(new ClusterDirectory(root))) {
            oldBuild.runCommand(
                            root,
                            "cluster up --no-console --workers 2 --gateways 2 --chunk-stores 3 --set world.side_chunks=64"
                                    + " --set world.partition_count=8 --set lock.journal_bytes=1GiB",
                            TestClusters.OPTIONS.toArray())
                    .assertSuccess();
            Process scenario = newBuild.startMain(
                    UpgradeScenario.class, outputFile, List.of(root.toString(), oldBuild.classPath()));
            try {
                scenario.onExit()
                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join();
            } finally {
                Stream.concat(scenario.descendants(), Stream.of(scenario.toHandle()))
                        .toList()
                        .forEach(ProcessHandle::destroyForcibly);
                System.out.println(Build.waitForResult(scenario, outputFile).output());
            }
            Build.waitForResult(scenario, outputFile).assertSuccess();
        }
    }
}
