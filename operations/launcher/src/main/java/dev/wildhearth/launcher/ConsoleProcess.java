package dev.wildhearth.launcher;

import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import dev.wildhearth.runtime.disk.ProcessLock;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/** The web console's process, of which a cluster directory has at most one. It is not a node. */
public record ConsoleProcess(ClusterDirectory directory) {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);

    /** Returns whether the directory has the administrator's credential, which an exported one lacks. */
    public boolean hasCredential() {
        return Files.exists(directory.getCredentialFile(NodeRuntime.ADMIN_ID));
    }

    public boolean isRunning() {
        return ProcessLock.isHeld(getLockFile());
    }

    /** Makes the calling process the directory's console, unless it already has one. */
    public Optional<ProcessLock> tryAcquireLock() {
        return ProcessLock.tryAcquire(getLockFile());
    }

    /** Publishes the calling process's address, which includes the access key, in a file that only its owner reads. */
    public void publishAddress(URI address) {
        DurableFiles.replaceFile(getAddressFile(), ProcessHandle.current().pid() + " " + address);
    }

    /** Returns the address of the running console. A file from an earlier process is ignored. */
    public Optional<URI> findAddress() {
        return ProcessLock.findRecordedPid(getLockFile()).stream()
                .boxed()
                .findFirst()
                .filter(_ -> Files.exists(getAddressFile()))
                .flatMap(pid -> {
                    String prefix = pid + " ";
                    String contents = DurableFiles.readText(getAddressFile());
                    return contents.startsWith(prefix)
                            ? Optional.of(URI.create(contents.substring(prefix.length())))
                            : Optional.empty();
                });
    }

    /** Starts a console that outlives this process, unless one is running, and returns its address. */
    public URI startInBackground(int port) {
        BooleanSupplier isAlive = isRunning() ? this::isRunning : spawnProcess(port)::isAlive;
        Polling.waitUntil(
                () -> findAddress().isPresent() || !isAlive.getAsBoolean(),
                START_TIMEOUT,
                () -> "the console is not listening: log=" + getOutputFile());
        return findAddress()
                .orElseThrow(() -> new ClusterException("the console did not start: log=%s%n%s"
                        .formatted(
                                getOutputFile(),
                                DurableFiles.readText(getOutputFile()).strip())));
    }

    /** Sends SIGKILL, since the console has no state to save, and waits. */
    public void stopProcess() {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
        // A console in another PID namespace exits once it misses this file.
        DurableFiles.deleteRecursively(getAddressFile());
        Polling.waitUntil(
                () -> !isRunning(), STOP_TIMEOUT, () -> "the console is still running: lock_file=" + getLockFile());
    }

    private ProcessHandle spawnProcess(int port) {
        var command = new ArrayList<String>();
        if (NodeCommandLine.isOnPath("setsid")) {
            command.add("setsid");
        }
        command.addAll(NodeCommandLine.createServerPrefix(""));
        command.addAll(List.of("-Xms16m", "-Xmx384m", "-XX:+UseSerialGC"));
        command.addAll(List.of("-cp", System.getProperty("java.class.path"), "dev.wildhearth.cli.Main"));
        command.addAll(List.of("console", "--dir=" + directory.root(), "--port=" + port));
        DurableFiles.deleteRecursively(getAddressFile());
        DurableFiles.createDirectories(DurableFiles.getParent(getOutputFile()));
        try {
            // Standard output contains the access key, which must not reach a log file.
            return new ProcessBuilder(JvmFlags.removeUnknownFlags(command))
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(getOutputFile().toFile())
                    .start()
                    .toHandle();
        } catch (IOException e) {
            throw new ClusterException("cannot start the console: cause=" + e.getMessage(), e);
        }
    }

    private Optional<ProcessHandle> findProcess() {
        OptionalLong pid = ProcessLock.findOwnerPid(getLockFile());
        return pid.isPresent() ? ProcessHandle.of(pid.getAsLong()) : Optional.empty();
    }

    private Path getLockFile() {
        return directory.root().resolve("console/lock");
    }

    private Path getAddressFile() {
        return directory.root().resolve("console/address");
    }

    private Path getOutputFile() {
        return directory.root().resolve("logs/console.out");
    }
}
