package dev.wildhearth.bench.run;

import dev.wildhearth.bench.bot.ShardId;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The files that {@code bench} writes. */
public record OutputDirectory(Path root) {
    public OutputDirectory {
        root = root.toAbsolutePath();
    }

    /** Removes the results of an earlier run, and nothing else. */
    void prepareForRun() throws IOException {
        Stream.of(
                        getHistoryDirectory(),
                        getLogDirectory(),
                        root.resolve("report.json"),
                        root.resolve("report.html"),
                        getAccessFile())
                .forEach(DurableFiles::deleteRecursively);
        Files.createDirectories(getHistoryDirectory());
        Files.createDirectories(getLogDirectory());
    }

    /** Returns the directory of the set-up history, the audit, the server samples and each shard's directory. */
    public Path getHistoryDirectory() {
        return root.resolve("histories");
    }

    Path getShardDirectory(int shardIndex) {
        return ShardId.resolveDirectory(getHistoryDirectory(), shardIndex);
    }

    Path getLogDirectory() {
        return root.resolve("process-logs");
    }

    Path getClusterDirectory() {
        return root.resolve("bench-cluster");
    }

    Path getPreviousReleaseDirectory() {
        return root.resolve("previous-release");
    }

    Path getDigestCacheFile() {
        return getLogDirectory().resolve("terrain-digests.cache");
    }

    Path getAccessFile() {
        return root.resolve("coordinator.json");
    }

    Path getScenarioFile() {
        return getHistoryDirectory().resolve("scenario.yaml");
    }
}
