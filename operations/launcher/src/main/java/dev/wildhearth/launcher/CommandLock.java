package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.ProcessLock;
import java.nio.file.Path;
import java.time.Duration;

/** Makes the commands that change one cluster directory take turns. It is not reentrant. */
public final class CommandLock {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);

    private CommandLock() {}

    /** Waits for the turn of a command that needs an existing cluster. */
    public static ProcessLock acquire(ClusterDirectory directory) {
        var _ = directory.loadConfig();
        return acquireForNewCluster(directory);
    }

    /** Waits for the turn, and creates the directory if necessary. */
    static ProcessLock acquireForNewCluster(ClusterDirectory directory) {
        Path file = directory.root().resolve("command.lock");
        return Polling.waitForValue(
                () -> ProcessLock.tryAcquire(file),
                TIMEOUT,
                () -> "another command is changing the directory: lock_file=%s pid=%d"
                        .formatted(file, ProcessLock.findRecordedPid(file).orElse(0)));
    }
}
