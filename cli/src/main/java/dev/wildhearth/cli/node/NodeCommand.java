package dev.wildhearth.cli.node;

import static java.util.Objects.requireNonNull;

import dev.wildhearth.cli.DirectoryOption;
import dev.wildhearth.cli.Logging;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.runtime.EventLoop;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Server;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.node.NodeRuntime;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a node until it is told to stop or it fails. */
@Command(name = "node", description = "Runs one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeCommand.class);
    private static final int FAILURE_EXIT_CODE = 70;
    private static final int HANDOVER_TIMEOUT_SECONDS = 15;

    @Mixin
    private final DirectoryOption directoryOption = new DirectoryOption();

    @Option(names = "--id", required = true, paramLabel = "ID", description = "The node, such as worker-3.")
    private @Nullable NodeId nodeIdOption;

    @Option(names = "--quiet", description = "Logs only to the node's log file.")
    private boolean isQuiet;

    @Option(names = "--stop-on-eof", description = "Stops when standard input ends.")
    private boolean stopsOnEof;

    @Option(names = "--print-command", description = "Prints the node's JVM command for a shell instead of running it.")
    private boolean printsCommand;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ClusterDirectory directory = directoryOption.getDirectory();
        ClusterConfig config = directory.loadConfig();
        NodeConfig node = config.getNode(requireNonNull(nodeIdOption));
        ClusterSettings settings = ClusterSettings.bindSections(config);
        if (printsCommand) {
            printCommand(node.id());
            return 0;
        }
        // The lock is held until the process exits, because any thread may still be writing.
        var _ = directory.lockDataDirectory(node.id());
        Logging.startNodeLogging(directory.getLogFile(node.id()), !isQuiet);
        Thread.setDefaultUncaughtExceptionHandler((_, failure) -> haltAfterFailure(failure));
        var runtime = new NodeRuntime(directory, node.id(), NodeCommand::haltAfterFailure);
        Server server = runtime.submitTask(new ServerFactory(directory, settings, runtime.getContext())::createServer)
                .join();
        runtime.bindPorts(server);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stopServer(runtime, server), "shutdown"));
        LOGGER.info(
                "started: id={} pid={} address={}",
                node.id(),
                ProcessHandle.current().pid(),
                node.getAddress());
        if (stopsOnEof) {
            System.in.transferTo(OutputStream.nullOutputStream());
        } else {
            Thread.currentThread().join();
        }
        return 0;
    }

    private void printCommand(NodeId nodeId) {
        try (Cluster cluster = directoryOption.openCluster()) {
            var command = new ArrayList<>(cluster.prepareNode(nodeId));
            command.add("--quiet=" + isQuiet);
            command.add("--stop-on-eof=" + stopsOnEof);
            directoryOption
                    .getOutput()
                    .println(command.stream()
                            .map(argument -> "'" + argument.replace("'", "'\\''") + "'")
                            .collect(Collectors.joining(" ", "exec ", "")));
        }
    }

    private static void stopServer(NodeRuntime runtime, Server server) {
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
        Runtime.getRuntime().halt(0);
    }

    /** Skips the handover, because the node's state can no longer be trusted. */
    private static void haltAfterFailure(Throwable failure) {
        try {
            LOGGER.error("terminating after an unexpected exception", failure);
            Logging.stopLogging();
            System.err.println("fatal: " + failure);
        } finally {
            Runtime.getRuntime().halt(FAILURE_EXIT_CODE);
        }
    }
}
