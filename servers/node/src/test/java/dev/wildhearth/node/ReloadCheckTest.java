package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReloadCheckTest {
    private static final String INITIAL_FILE = """
            format_version: 1
            base_port: 7000
            hosts:
            - {name: core, address: 127.0.0.1, zone: a, nodes: [lock-0..2, commitlog-0..2, chunkstore-0..2]}
            - {name: edge, address: 127.0.0.2, zone: b, nodes: [gateway-0, worker-0]}
            - {name: pod, address: old-name, bind_address: 0.0.0.0, zone: c, nodes: [gateway-1]}
            """;

    @TempDir
    private Path root;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lock-0    | 7000      | 7100                               | base_port               | 7100
            worker-0  | 127.0.0.2 | 127.0.0.3                          | hosts[1].address        | 127.0.0.3
            worker-0  | zone: b   | zone: b, bind_address: 0.0.0.0     | hosts[1].bind_address   | 0.0.0.0
            gateway-0 | zone: b   | zone: b, player_address: localhost | hosts[1].player_address | localhost
            """)
    void refusesChangeOfOwnSockets(
            String nodeId, String oldText, String newText, String expectedField, String expectedValue)
            throws IOException {
        ReloadCheck check = createCheck(nodeId);
        ClusterConfig config = loadText(INITIAL_FILE.replace(oldText, newText));

        assertThatThrownBy(() -> check.validateVersion(config))
                .hasMessageContainingAll("field " + expectedField + ":", " value=" + expectedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            lock-0    | 127.0.0.2 | 127.0.0.3
            worker-0  | zone: b   | zone: b, player_address: localhost
            worker-0  | worker-0  | worker-1
            gateway-1 | old-name  | new-name, player_address: localhost
            """)
    void acceptsChangeThatKeepsOwnSockets(String nodeId, String oldText, String newText) throws IOException {
        ReloadCheck check = createCheck(nodeId);

        check.validateVersion(loadText(INITIAL_FILE.replace(oldText, newText)));

        assertThat(check.getWarnings()).isEmpty();
    }

    @Test
    void namesOwnChangedSettingsUntilTheyAreRestored() throws IOException {
        ReloadCheck check = createCheck("worker-0");

        check.validateVersion(loadText(INITIAL_FILE + """
                worker: {limits: {machine_count: 5}}
                gateway: {max_connections: 5}
                jvm: {options: {gateway: [-Xss1m], worker-0: [-Xss1m]}}
                """));

        assertThat(check.getWarnings())
                .singleElement()
                .asString()
                .endsWith("fields=[jvm.options.worker-0, worker.limits.machine_count]");
        check.validateVersion(loadText(INITIAL_FILE));
        assertThat(check.getWarnings()).isEmpty();
    }

    private ReloadCheck createCheck(String nodeId) throws IOException {
        return new ReloadCheck(new ClusterDirectory(root), loadText(INITIAL_FILE), NodeId.parse(nodeId));
    }

    private ClusterConfig loadText(String text) throws IOException {
        return ClusterConfig.load(Files.writeString(root.resolve("cluster.yaml"), text));
    }
}
