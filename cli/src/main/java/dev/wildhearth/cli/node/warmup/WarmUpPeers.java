package dev.wildhearth.cli.node.warmup;

import dev.wildhearth.cli.Logging;
import dev.wildhearth.cli.node.ScratchNode;
import dev.wildhearth.client.netty.ClientRuntime;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterKeys;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.WorldSection;
import dev.wildhearth.protocol.auth.TokenIssuer;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The child process of a warm-up: a scratch cluster on loopback, without node 0 of one role, and its players. */
public final class WarmUpPeers {
    static final String READY_LINE = "ready";

    /** The optimizing compiler takes a method after 5,000 to 15,000 calls, and drops it if the calls then stop. */
    private static final int EDIT_COUNT = 30_000;

    private static final int PLAYER_COUNT = 100;
    private static final Duration REPORT_INTERVAL = Duration.ofMillis(200);

    private WarmUpPeers() {}

    /** Takes {@code DIR ROLE FAULT_INJECTION}. It prints its progress, and exits at the end of its standard input. */
    public static void main(String[] arguments) {
        Logging.disableLogging();
        Thread.ofPlatform().daemon().start(WarmUpPeers::exitWithParent);
        try {
            runCluster(Path.of(arguments[0]), Role.valueOf(arguments[1]), Boolean.parseBoolean(arguments[2]));
        } catch (IOException | InterruptedException | RuntimeException e) {
            exitAfterFailure(e);
        }
        Runtime.getRuntime().halt(0);
    }

    static ClusterDirectory getClusterDirectory(Path root) {
        return new ClusterDirectory(root.resolve("cluster"));
    }

    private static void runCluster(Path root, Role role, boolean injectsFaults)
            throws IOException, InterruptedException {
        Map<String, Object> world = Map.of("side_chunks", SyntheticPlayer.WORLD_SIDE_CHUNKS, "partition_count", 8);
        // A second worker causes handovers and redirects.
        var spec = new ClusterSpec(
                1, 1, 2, 1, 1, 0, injectsFaults, Map.of(WorldSection.NAME, world));
        ClusterDirectory directory = getClusterDirectory(root);
        ClusterInitializer.initializeScratchCluster(directory, spec);
        System.out.println(READY_LINE);
        ClusterConfig config = directory.loadConfig();
        for (NodeId nodeId : config.getAllNodes()) {
            if (!nodeId.equals(new NodeId(role, 0))) {
                var _ = new ScratchNode(directory, nodeId, WarmUpPeers::exitAfterFailure);
            }
        }
        var savedCount = new AtomicInteger();
        startPlayers(directory, role == Role.GATEWAY ? 3 : 0, savedCount);
        while (savedCount.get() < EDIT_COUNT) {
            Thread.sleep(REPORT_INTERVAL);
            System.out.println("saved_edit_count=" + savedCount);
        }
    }

    private static void startPlayers(ClusterDirectory directory, int viewRadiusChunks, AtomicInteger savedCount)
            throws IOException {
        ClusterConfig config = directory.loadConfig();
        var issuer = new TokenIssuer(new ClusterKeys(directory).loadTokenKeys(), config.getWorldInstanceId());
        int port = config.getNode(new NodeId(Role.GATEWAY, 0)).getPlayerPort();
        var clients = new ClientRuntime(
                List.of(new InetSocketAddress(InetAddress.getLoopbackAddress(), port)),
                directory.getTrustedCertificatesFile(),
                1);
        SyntheticPlayer.startPlayers(
                PLAYER_COUNT, clients.selectLoop(), issuer, viewRadiusChunks, savedCount::incrementAndGet);
    }

    private static void exitWithParent() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
            // The parent has exited.
        }
        Runtime.getRuntime().halt(1);
    }

    private static void exitAfterFailure(Throwable failure) {
        System.out.println("failure=" + failure);
        Runtime.getRuntime().halt(1);
    }
}
