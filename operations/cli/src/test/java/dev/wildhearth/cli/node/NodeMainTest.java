package dev.wildhearth.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NodeMainTest {
    @ParameterizedTest
    @ValueSource(strings = {"gateway-0", "chunkstore-0", "worker-0"})
    void refusesToStartWithoutCompressionLibrary(String nodeId, @TempDir Path root)
            throws IOException, InterruptedException {
        var spec = new ClusterSpec(3, 3, 2, 2, 3, Integer.getInteger("wildhearth.basePort", 0), false, Map.of());
        ClusterDirectory directory = ClusterInitializer.initializeCluster(root.resolve("cluster"), spec);

        Process node = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:TieredStopAtLevel=1",
                        "-DZstdNativePath=" + root.resolve("missing.so"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        NodeMain.class.getName(),
                        directory.root().toString(),
                        nodeId,
                        "--stop-on-eof")
                .redirectErrorStream(true)
                .start();
        node.getOutputStream().close();

        assertThat(new String(node.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .doesNotContain("started: id=")
                .contains("cannot load the native zstd library");
        assertThat(node.waitFor()).isOne();
    }
}
