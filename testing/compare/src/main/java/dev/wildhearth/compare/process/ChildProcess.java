package dev.wildhearth.compare.process;

import dev.wildhearth.launcher.ClusterException;
import dev.wildhearth.launcher.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A program that writes to a log file, and that the kernel signals if the thread that started it ends. */
public final class ChildProcess implements AutoCloseable {
    private final Process process;
    private final Path logFile;

    private ChildProcess(List<String> setprivOptions, List<String> command, Path logFile) throws IOException {
        this.logFile = logFile;
        var arguments = new ArrayList<>(List.of("setpriv"));
        arguments.addAll(setprivOptions);
        arguments.addAll(command);
        process = new ProcessBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                .start();
    }

    public static ChildProcess startProgram(List<String> command, Path logFile) throws IOException {
        return new ChildProcess(List.of("--pdeathsig=KILL"), command, logFile);
    }

    /** Starts {@code command} with the user and the parent-death signal that {@code setprivOptions} select. */
    public static ChildProcess startProgram(List<String> setprivOptions, List<String> command, Path logFile)
            throws IOException {
        return new ChildProcess(setprivOptions, command, logFile);
    }

    /** Throws if the program has exited. */
    public void requireAlive() {
        if (!process.isAlive()) {
            throw createExitException();
        }
    }

    /** Throws unless the program exits with 0 within {@code timeout}. */
    public void awaitSuccess(Duration timeout) {
        try {
            Polling.waitUntil(() -> !process.isAlive(), timeout, () -> "process is still running: log=" + logFile);
            if (process.exitValue() != 0) {
                throw createExitException();
            }
        } finally {
            close();
        }
    }

    /** Kills the program and its descendants. */
    @Override
    public void close() {
        if (process.isAlive()) {
            List<ProcessHandle> descendants = process.descendants().toList();
            process.destroyForcibly();
            descendants.forEach(ProcessHandle::destroyForcibly);
            process.onExit().join();
        }
    }

    private ClusterException createExitException() {
        return new ClusterException("process exited: exit_code=%d log=%s".formatted(process.exitValue(), logFile));
    }
}
