package dev.wildhearth.node;

import dev.wildhearth.codec.VersionGate;
import dev.wildhearth.launcher.ClassArchive;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.node.NodeRuntime;
import dev.wildhearth.runtime.os.HeapReservation;
import dev.wildhearth.runtime.os.LoopPinner;
import dev.wildhearth.runtime.os.NodeThreads;
import dev.wildhearth.runtime.os.OptimizingCompiler;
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
        var replacement = new ProcessReplacement(flags);
        if (!replacement.hasReplacedProcess()) {
            // An invalid file must fail the start before the data directory changes.
            var _ = loadConfig(directory, nodeId);
        }
        // The lock is held until the process exits, because any thread may still be writing.
        var _ = directory.lockDataDirectory(nodeId);
        Logging.startNodeLogging(directory.getLogFile(nodeId), !flags.contains("--quiet"));
        OptimizingCompiler.lowerPriority();
        ClusterConfig config = replacement.hasReplacedProcess()
                ? waitForValidConfig(directory, nodeId, replacement)
                : loadConfig(directory, nodeId);
        NodeConfig node = config.getNode(nodeId);
        ClusterSettings settings = ClusterSettings.bindSections(config, directory.getDataDirectory(nodeId));

        if (node.id().role() == Role.WORKER) {
            replacement.prepareImage(node);
        }
        Consumer<Throwable> failureHandler = failure -> haltAfterFailure(failure, replacement);
        NodeThreads.registerThread(Thread.currentThread());
        Thread.setDefaultUncaughtExceptionHandler(
                new ThreadFailureHandler(failureHandler, replacement::onProcessDamaged));
        new DataDirectoryCheck(directory, nodeId, settings.world()).discardForeignVersions();
        var reloadCheck = new ReloadCheck(directory, config, nodeId);
        var runtime = new NodeRuntime(
                directory,
                node.id(),
                node.id().role() == Role.GATEWAY ? settings.gateway().readInterval() : Duration.ZERO,
                reloadCheck::validateVersion,
                failureHandler);
        VersionGate.setProcessPolicy(runtime.getContext().network().getClusterVersion());
        runtime.getFileMonitor().addWarningSource(reloadCheck::getWarnings);
        HeapCheck.addWarningSource(directory, runtime.getFileMonitor(), nodeId);
        runtime.getFileMonitor().addWarningSource(OpenFileLimit.readLimit()::listWarnings);
        runtime.getFileMonitor()
                .startSyncing(() ->
                        directory.listCopiedFiles(node.id(), settings.tokens().getKeySetFiles()));
        Server server = runtime.submitTask(
                        new ServerFactory(
                                directory,
                                config,
                                settings,
                                runtime.getContext(),
                                runtime.getFileMonitor(),
                                replacement)::createServer)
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
            // Few edits wait for a store, whose loop runs for milliseconds at a time.
            LoopPinner.startPinning(node.id().role() != Role.CHUNKSTORE);
            // Only a gateway's loop needs more than the half of a CPU that a busy neighbor leaves it.
            if (node.id().role() == Role.GATEWAY
                    && !runtime.submitTask(LoopPinner::tryRaiseCurrentPriority).join()) {
                LOGGER.info("the event loop keeps the normal priority; a higher one needs `ulimit -e 25` or root");
            }
        }
        HeapReservation.startReservation();
        ClassArchive.scheduleWrite(settings.jvm());
        if (flags.contains("--stop-on-eof")) {
            System.in.transferTo(OutputStream.nullOutputStream());
        } else {
            Thread.currentThread().join();
        }
    }

    private static ClusterConfig loadConfig(ClusterDirectory directory, NodeId nodeId) {
        ClusterConfig config = directory.loadConfig();
        var _ = config.getNode(nodeId);
        ClusterSettings.validateConfig(directory, config);
        return config;
    }

    /** A worker that has replaced its own process may have no supervisor, so it must not exit over the cluster file. */
    private static ClusterConfig waitForValidConfig(
            ClusterDirectory directory, NodeId nodeId, ProcessReplacement replacement) throws InterruptedException {
        String loggedFailure = "";
        while (true) {
            try {
                ClusterConfig config = loadConfig(directory, nodeId);
                replacement.requireSameListener(config.getNode(nodeId));
                new HeapCheck(config, nodeId).requireFitInProcess(ClusterSettings.bindSections(config));
                return config;
            } catch (ConfigurationException e) {
                String failure = String.valueOf(e.getMessage());
                if (!failure.equals(loggedFailure)) {
                    LOGGER.error("waiting for a valid cluster file: {}", failure);
                    loggedFailure = failure;
                }
                Thread.sleep(Duration.ofSeconds(1));
            }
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
    static void haltAfterFailure(Throwable failure, ProcessReplacement replacement) {
        try {
            replacement.onNodeFailure(failure);
            LOGGER.error("terminating after an unexpected exception", failure);
            Logging.stopLogging();
            Logging.writeBeforeExit(() -> System.err.println("fatal: " + failure));
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }
}
