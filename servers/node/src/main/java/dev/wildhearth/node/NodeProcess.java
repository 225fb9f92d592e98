package dev.wildhearth.node;

import dev.wildhearth.launcher.ClassArchive;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.os.HeapReservation;
import dev.wildhearth.runtime.os.LoopPinner;
import dev.wildhearth.runtime.os.NodeThreads;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts one node's server in this JVM, and hands its work over when the JVM is asked to stop. */
public final class NodeProcess {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeProcess.class);
    private static final int FAILURE_EXIT_CODE = 70;
    private static final int HANDOVER_TIMEOUT_SECONDS = 15;

    private NodeProcess() {}

    /** Returns only with {@code --stop-on-eof} among {@code flags}, when the standard input ends. */
    public static void runNode(ClusterDirectory directory, NodeId nodeId, List<String> flags)
            throws IOException, InterruptedException {
        ClusterConfig config = directory.loadConfig();
        NodeConfig node = config.getNode(nodeId);
        ClusterSettings.validateConfig(directory, config);
        // The lock is held until the process exits, because any thread may still be writing.
        var _ = directory.lockDataDirectory(node.id());
        ClusterSettings settings = ClusterSettings.bindSections(config, directory.getDataDirectory(node.id()));
        Logging.startNodeLogging(directory.getLogFile(node.id()), !flags.contains("--quiet"));

        var replacement = new ProcessReplacement(flags);
        if (node.id().role() == Role.WORKER) {
            replacement.prepareImage();
        }
        Consumer<Throwable> failureHandler = failure -> haltAfterFailure(failure, replacement);
        NodeThreads.registerThread(Thread.currentThread());
        Thread.setDefaultUncaughtExceptionHandler(
                new ThreadFailureHandler(failureHandler, replacement::onProcessDamaged));
        var runtime = new NodeRuntime(
                directory,
                node.id(),
                node.id().role() == Role.GATEWAY ? settings.gateway().readInterval() : Duration.ZERO,
                newConfig -> ClusterSettings.validateConfig(directory, newConfig),
                failureHandler);
        HeapCheck.addWarningSource(directory, runtime.getFileMonitor(), nodeId);
        runtime.getFileMonitor().addWarningSource(OpenFileLimit.readLimit()::listWarnings);
        runtime.getFileMonitor()
                .startSyncing(() ->
                        directory.listCopiedFiles(node.id(), settings.tokens().getKeySetFiles()));
        Server server = runtime.submitTask(new ServerFactory(
                        directory, settings, runtime.getContext(), runtime.getFileMonitor(), replacement)::createServer)
                .join();
        runtime.bindPorts(server);
        Runtime.getRuntime()
                .addShutdownHook(NodeThreads.registerThread(new Thread(() -> stopServer(runtime, server), "shutdown")));
        if (node.id().role() == Role.WORKER) {
            replacement.startThreads(() -> handOverWork(runtime, server));
        }
        LOGGER.info(
                "started: id={} pid={} address={}",
                node.id(),
                ProcessHandle.current().pid(),
                node.getAddress());
        if (flags.contains("--pin-event-loops")) {
            LoopPinner.startPinning();
        }
        HeapReservation.startReservation();
        ClassArchive.scheduleWrite(settings.jvm());
        if (flags.contains("--stop-on-eof")) {
            System.in.transferTo(OutputStream.nullOutputStream());
        } else {
            Thread.currentThread().join();
        }
    }

    private static void stopServer(NodeRuntime runtime, Server server) {
        handOverWork(runtime, server);
        Runtime.getRuntime().halt(0);
    }

    private static void handOverWork(NodeRuntime runtime, Server server) {
        LOGGER.info("stopping");
        var isHandedOver = new CompletableFuture<Boolean>();
        EventLoop loop = runtime.getContext().loop();
        // The timer runs in a later iteration of the loop, after the server's last messages are flushed.
        loop.execute(() -> server.stop(() -> loop.schedule(Duration.ofMillis(10), () -> isHandedOver.complete(true))));
        LOGGER.info(
                "stopped: handed_over={}",
                isHandedOver
                        .completeOnTimeout(false, HANDOVER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                        .join());
        Logging.stopLogging();
    }

    /** Skips the handover, because the node's state can no longer be trusted. */
    private static void haltAfterFailure(Throwable failure, ProcessReplacement replacement) {
        try {
            replacement.onNodeFailure(failure);
            LOGGER.error("terminating after an unexpected exception", failure);
            Logging.stopLogging();
            System.err.println("fatal: " + failure);
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }
}
