package dev.wildhearth.system;

import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The configuration that the tests' clusters of real processes share. */
public final class TestClusters {
    /** The default, 0, selects an unused range. */
    public static final int BASE_PORT = Integer.getInteger("wildhearth.basePort", 0);

    /** No node runs long enough to amortize the optimizing compiler or a concurrent collector. */
    public static final Map<String, String> JVM_SETTINGS = Map.of(
            "jvm.memory_limit_bytes", "6000MiB",
            "jvm.collector", "serial",
            "jvm.options.all", "[-XX:TieredStopAtLevel=1]");

    /** {@link #BASE_PORT} and {@link #JVM_SETTINGS} as command-line options. */
    public static final List<String> OPTIONS = Stream.concat(
                    Stream.of("--base-port=" + BASE_PORT),
                    JVM_SETTINGS.entrySet().stream().map(entry -> "--set=" + entry.getKey() + "=" + entry.getValue()))
            .toList();

    /** {@link #OPTIONS} with the minimum node counts. */
    public static final String LAYOUT_OPTIONS = "--workers 1 --gateways 1 " + String.join(" ", OPTIONS);

    private TestClusters() {}

    /** Returns the command that restores a backup of the cluster in {@code sourceRoot}, with its jars. */
    public static String formatRestoreCommand(Path sourceRoot) {
        return "backup restore --authority %s %s"
                .formatted(new ClusterDirectory(sourceRoot).getTrustedCertificatesFile(), LAYOUT_OPTIONS);
    }

    /** For a cluster whose nodes do not start, but whose ports a command may try. */
    public static int findUnusedBasePort() {
        return new ClusterSpec(3, 3, 1, 1, 3, BASE_PORT, false, Map.of())
                .createConfig(Path.of("cluster.yaml"))
                .getNode(NodeId.parse("lock-0"))
                .getPort();
    }
}
