package dev.wildhearth.cli.node.warmup;

import dev.wildhearth.cli.Logging;
import dev.wildhearth.cli.node.ScratchNode;
import dev.wildhearth.launcher.JavaCommand;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's side of a warm-up. Only latency depends on it, so each failure merely ends it. A process that follows a crash
 * skips it, because players may be waiting, and their requests warm it up just as well.
 */
public record WarmUp(ClusterDirectory directory, NodeId nodeId, Duration timeout) {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

    /** Warms this process up, unless the node's previous process has crashed. The caller holds the data directory. */
    public void runUnlessCrashed(boolean injectsFaults) throws InterruptedException {
        if (Files.exists(getCrashMarker())) {
            LOGGER.info("skipping the warm-up, because the previous process did not stop cleanly");
            return;
        }
        Path scratchRoot = directory.getTemporaryDirectory(nodeId).resolve("warm-up");
        long startNanos = System.nanoTime();
        try {
            DurableFiles.replaceFile(getCrashMarker(), "");
            LOGGER.info("warming up: timeout={}", timeout);
            String result = runScratchCluster(scratchRoot, injectsFaults);
            LOGGER.info(
                    "warm-up ended: duration_ms={} {}",
                    TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                    result);
            DurableFiles.deleteRecursively(scratchRoot);
        } catch (IOException | RuntimeException e) {
            LOGGER.warn("cannot warm up, so the first requests will be slow: cause={}", e.toString());
        }
    }

    /** Lets the node's next process warm up. */
    public void recordCleanStop() {
        try {
            DurableFiles.deleteRecursively(getCrashMarker());
        } catch (UncheckedIOException e) {
            LOGGER.warn("the next start will skip the warm-up: cause={}", e.getMessage());
        }
    }

    /** Returns the peers' last line of output, which has their result. */
    private String runScratchCluster(Path root, boolean injectsFaults) throws IOException, InterruptedException {
        DurableFiles.deleteRecursively(root);
        DurableFiles.createDirectories(root);
        Process peers = startPeers(root, injectsFaults);
        // Unlike the Process, its handle leaves the output readable.
        Runnable stopPeers = peers.toHandle()::destroyForcibly;
        var timer = CompletableFuture.runAsync(
                stopPeers, CompletableFuture.delayedExecutor(timeout.toMillis(), TimeUnit.MILLISECONDS));
        try (var output = peers.inputReader();
                var _ = Logging.suspendLogging()) {
            String line = output.readLine();
            if (!WarmUpPeers.READY_LINE.equals(line)) {
                throw new IOException("the scratch cluster did not start: output=" + line);
            }
            try (var _ = new ScratchNode(
                    WarmUpPeers.getClusterDirectory(root), new NodeId(nodeId.role(), 0), _ -> stopPeers.run())) {
                return output.lines().reduce("saved_edit_count=0", (_, last) -> last);
            }
        } finally {
            timer.cancel(false);
            stopPeers.run();
            peers.waitFor();
        }
    }

    private Process startPeers(Path root, boolean injectsFaults) throws IOException {
        List<String> command = JavaCommand.createBackgroundCommand();
        command.addAll(List.of("-Djava.io.tmpdir=" + root, "-cp", System.getProperty("java.class.path")));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option ->
                        option.matches("-XX:(SharedArchiveFile=.*|.VerifySharedSpaces|.UseCompactObjectHeaders)"))
                .forEach(command::add);
        Role role = nodeId.role();
        command.addAll(List.of(WarmUpPeers.class.getName(), root.toString(), role.name(), "" + injectsFaults));
        return new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    /** Exists from the start of a process that may warm up until a clean stop. */
    private Path getCrashMarker() {
        return directory.getDataDirectory(nodeId).resolve("running");
    }
}
