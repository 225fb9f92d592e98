package dev.wildhearth.runtime.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.disk.DurableFiles;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterConfigTest {
    enum Mode {
        FAST,
        LEASE_ONLY
    }

    record CacheSettings(long maxBytes, Duration idleTimeout) {}

    record Settings(int threadCount, Mode mode, CacheSettings cache) {
        Settings {
            if (threadCount < 1) {
                throw new IllegalArgumentException("thread_count must be positive: thread_count=" + threadCount);
            }
        }
    }

    record Sections(Settings worker) {}

    private static final Settings DEFAULTS = new Settings(2, Mode.FAST, new CacheSettings(100, Duration.ofSeconds(1)));
    private static final String VALID_FILE = """
            format_version: 1
            base_port: 7000
            hosts:
            - {name: first, address: 127.0.0.1, zone: a, nodes: [lock-0, worker-0..2]}
            - {name: second, address: "::1", zone: b, nodes: [gateway-1]}
            worker: {mode: lease_only, cache: {idle_timeout: 1.5s}}
            """;

    @TempDir
    private Path directory;

    @Test
    void readsFileWithByteOrderMarkAndCarriageReturns() throws IOException {
        ClusterConfig config = loadText("\uFEFF" + VALID_FILE.replace("\n", "\r\n"));

        assertThat(config.getNodes(Role.WORKER)).map(NodeId::index).containsExactly(0, 1, 2);
        assertThat(config.getNode(NodeId.parse("gateway-1")).getPlayerUri()).hasToString("wss://[::1]:7021/play");
        assertThat(config.getSettings("worker", DEFAULTS))
                .isEqualTo(new Settings(2, Mode.LEASE_ONLY, new CacheSettings(100, Duration.ofMillis(1500))));
    }

    @ParameterizedTest
    @CsvSource({"4096, 4096", "64KiB, 65536", "3 GiB, 3221225472"})
    void readsSizeWithOptionalUnit(String text, long expectedBytes) throws IOException {
        ClusterConfig config = loadText(VALID_FILE).withField("worker.cache.max_bytes", text);

        assertThat(config.getSettings("worker", DEFAULTS).cache().maxBytes()).isEqualTo(expectedBytes);
    }

    @Test
    void keepsRetiringNodeListedUntilItsHostDropsIt() throws IOException {
        NodeId nodeId = NodeId.parse("lock-0");
        ClusterConfig config =
                loadText(loadText(VALID_FILE).withRetiringNodes(List.of(nodeId)).toYaml());

        assertThat(config.getNodes(Role.LOCK)).containsExactly(nodeId);
        assertThat(config.getTargetNodes(Role.LOCK)).isEmpty();
        assertThat(config.withHost(config.getHost("first").withNodes(List.of())).toYaml())
                .doesNotContain("retiring");
        assertThatThrownBy(() -> loadText(VALID_FILE + "retiring_nodes: [lock-1]"))
                .hasMessageContainingAll("retiring_nodes", "value=lock-1");
    }

    @Test
    void readsWhatItWrites() throws IOException {
        var settings = new Settings(9, Mode.LEASE_ONLY, new CacheSettings(1L << 40, Duration.ofNanos(1500)));
        ClusterConfig config = loadText(VALID_FILE).withSection("worker", settings);

        ClusterConfig reloadedConfig = loadText(config.toYaml());

        assertThat(reloadedConfig.getHosts()).isEqualTo(config.getHosts());
        assertThat(reloadedConfig.getSettings("worker", DEFAULTS)).isEqualTo(settings);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            format_version: 1 | format_version: 2    | field format_version             | value=2
            7000              | 65530                | field base_port                  | value=65530
            gateway-1         | worker-2             | field hosts[1].nodes             | value=worker-2
            gateway-1         | gatewy-1             | field hosts[1]                   | id=gatewy-1
            zone: b           | region: b            | field hosts[1]                   | region=b
            worker:           | workers:             | field workers                    | lease_only
            mode: lease_only  | mode: slow           | field worker.mode                | value=slow
            mode: lease_only  | threads: 3           | field worker.threads             | value=3
            mode: lease_only  | thread_count: 010    | without a leading zero           | value=010
            mode: lease_only  | thread_count: 1:30   | field worker.thread_count        | value=1:30
            mode: lease_only  | thread_count: 0b11   | field worker.thread_count        | value=0b11
            format_version: 1 | format_version: "1"  | or quotes                        | value=1
            7000              | 07000                | field base_port                  | value=07000
            mode: lease_only  | thread_count: 1.5    | field worker.thread_count        | value=1.5
            mode: lease_only  | thread_count: 0      | field worker                     | thread_count=0
            mode: lease_only  | mode: a, mode: b     | duplicate key mode               | line 6
            1.5s              | 15                   | field worker.cache.idle_timeout  | value=15
            idle_timeout      | max_bytes            | field worker.cache.max_bytes     | value=1.5s
            1.5s              | 1s, max_bytes: 8388608TiB | field worker.cache.max_bytes | value=8388608TiB
            """)
    void namesFileFieldAndValue(String validText, String invalidText, String expectedField, String expectedValue) {
        assertThatThrownBy(() ->
                        loadText(VALID_FILE.replace(validText, invalidText)).getAllSettings(new Sections(DEFAULTS)))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("cluster.yaml", expectedField, expectedValue);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            address        | 127.0.0.3:17800      | must have no port
            address        | 127.0.0.256          | must be an IP address, or a DNS name
            address        | [::1]                | must have no brackets
            address        | 0.0.0.0              | must identify one host
            address        | 17800                | must be an IP address, or a DNS name
            bind_address   | 0.0.0.0:7000         | must have no port
            player_address | play.example.com:443 | must have no port
            player_address | wss://example.com    | not a URL
            player_address | ::                   | must identify one host
            """)
    void explainsInvalidAddress(String field, String address, String expectedReason) {
        String fields = (field.equals("address") ? "" : "address: localhost, ") + field + ": '" + address + "'";

        assertThatThrownBy(() ->
                        loadText(VALID_FILE.replace("address: \"::1\"", fields)).requireReachableAddresses(List.of()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("cluster.yaml", "hosts[1]", expectedReason, field + "=" + address);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "0.0.0.0",
                "127.0.0.1, player_address: 'play.example.com:443'",
                "127.0.0.1, bind_address: '127.1', player_address: 0.0.0.0"
            })
    void acceptsWildcardOrUnusedAddressOnlyIfUnchanged(String fields) throws IOException {
        ClusterConfig config = loadText(VALID_FILE.replace("127.0.0.1", fields));

        config.requireReachableAddresses(config.getHosts());

        assertThatThrownBy(() ->
                        config.requireReachableAddresses(loadText(VALID_FILE).getHosts()))
                .hasMessageContainingAll("hosts[0]", "address=");
    }

    @Test
    void namesFileAndExpectedEncoding() throws IOException {
        Path file = Files.writeString(
                directory.resolve("cluster.yaml"), VALID_FILE + "# caf\u00e9\n", Charset.forName("windows-1252"));

        assertThatThrownBy(() -> ClusterConfig.load(file)).hasMessageContainingAll(file.toString(), "UTF-8");
    }

    @Test
    void rewritesUtf16FileWithItsComments() throws IOException {
        var cluster = new ClusterDirectory(directory);
        Files.writeString(cluster.getConfigFile(), "# caf\u00e9\n" + VALID_FILE, StandardCharsets.UTF_16);

        cluster.saveConfig(cluster.loadConfig().withBasePort(8000));

        assertThat(Files.readString(cluster.getConfigFile())).contains("# caf\u00e9", "base_port: 8000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"010", "09", "2027-01-31"})
    void keepsSpellingOfNameThatResemblesNumber(String zone) throws IOException {
        ClusterConfig config = loadText(VALID_FILE.replace("zone: a", "zone: " + zone));

        assertThat(loadText(config.toYaml()).getHost("first").zone()).isEqualTo(zone);
    }

    @Test
    @Timeout(60)
    void retriesFailedReloadOfUnchangedFile() throws IOException, InterruptedException {
        Path file = Files.writeString(directory.resolve("value"), "old");
        var isReadable = new AtomicBoolean(true);
        var value = new ReloadingValue<>(List.of(file), () -> {
            if (!isReadable.get()) {
                throw new ConfigurationException("permission denied");
            }
            return DurableFiles.readText(file);
        });
        isReadable.set(false);
        Files.writeString(file, "newer");
        assertThat(value.get()).isEqualTo("old");
        assertThat(value.findFailure().orElseThrow()).contains("permission denied");

        isReadable.set(true);
        while (!value.get().equals("newer")) {
            Thread.sleep(50);
        }

        assertThat(value.findFailure()).isEmpty();
    }

    @Test
    void keepsPreviousVersionWhileFileIsInvalid() throws IOException {
        Path file = Files.writeString(directory.resolve("cluster.yaml"), VALID_FILE);
        var config = new ReloadingValue<>(List.of(file), () -> ClusterConfig.load(file));

        Files.writeString(file, "hosts: [");
        assertThat(config.get().getNodes(Role.WORKER)).hasSize(3);
        Files.writeString(file, VALID_FILE.replace("0..2", "0..4"));
        assertThat(config.get().getNodes(Role.WORKER)).hasSize(5);
    }

    private ClusterConfig loadText(String text) throws IOException {
        return ClusterConfig.load(Files.writeString(directory.resolve("cluster.yaml"), text));
    }
}
