package dev.wildhearth.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.assembly.ServerAssembly;
import dev.wildhearth.client.ClientSettings;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.NodeHeap;
import dev.wildhearth.runtime.NodeId;
import dev.wildhearth.runtime.Role;
import dev.wildhearth.runtime.config.ClusterConfig;
import dev.wildhearth.runtime.config.ClusterDirectory;
import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.NodeConfig;
import dev.wildhearth.runtime.config.YamlParsers;
import dev.wildhearth.runtime.tls.CertificateAuthority;
import dev.wildhearth.simulation.Simulation;
import dev.wildhearth.simulator.cluster.ClusterNode;
import dev.wildhearth.simulator.cluster.RunEvidence;
import dev.wildhearth.simulator.cluster.SimulatedCluster;
import dev.wildhearth.simulator.cluster.SimulationSettings;
import dev.wildhearth.simulator.workload.PlayerClient;
import dev.wildhearth.simulator.workload.Town;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.yaml.snakeyaml.Yaml;

/** Each mutation of a cluster file is refused by name, or every role can derive its values from it. */
class ClusterFileMutationTest {
    private static final long SEED = Long.getLong("mutations.seed", 1);
    private static final int RANDOM_VALUE_COUNT = 12;
    private static final String PLACEHOLDER = "MUTATED_VALUE";
    private static final String CHARACTERS = "019af.:-_[]%/ ";

    private static final String LAYOUT = """
            format_version: 1
            base_port: 7000
            hosts:
            - {name: edge, address: 127.0.0.1, bind_address: 127.0.0.1, player_address: localhost, zone: a, nodes: [gateway-0, worker-0..1]}
            - {name: core, address: 127.0.0.1, zone: b, nodes: [lock-0..2, commitlog-0..2, chunkstore-0..2]}
            retiring_nodes: [worker-1]
            tokens: {issuers: {studio: {key_set: studio.json, player_ids: 1..9, permissions: [admin], shares_players_with: [other]}}}
            jvm: {options: {all: [-Xss1m]}}
            """;

    private static final List<String> YAML_VALUES = List.of(
            "",
            "''",
            "null",
            "true",
            "[]",
            "{}",
            "[[]]",
            "{a: 1}",
            "{null: 1}",
            "[null]",
            "text",
            "\"\\0\"",
            "\u00e9",
            "-1",
            "0",
            "1",
            "2",
            "65535",
            "2147483647",
            "2147483648",
            "9223372036854775807",
            "9223372036854775808",
            "1.5",
            "1e400",
            "0x_",
            "0s",
            "1ns",
            "1s",
            "9223372036s",
            "106752d",
            "8388607TiB",
            "7-0",
            "99999999999-1",
            "1..9999999999999999999",
            "9..1",
            "admin-0",
            "lock-0",
            "worker-9999",
            "worker-2..1",
            "gateway-3..5",
            "play.example.com:443",
            "127.0.0.3:17800",
            "127.0.0.256",
            "0.0.0.0",
            "'::'",
            "'::1'",
            "'[::1]'",
            "':'",
            "'1:2'",
            "a..b",
            "-a",
            "wss://localhost",
            "a".repeat(64),
            "0,".repeat(20_000) + "0",
            "!!int x",
            "!!binary '*'",
            "!!set {a}",
            "!!map x",
            "&self [*self]",
            "&self {a: *self}",
            createAliasBomb());

    /** Values that are between the extremes of the others. */
    private static final List<String> INTERMEDIATE_VALUES = List.of("2", "65535", "2147483648", "1s");

    private record Mutation(String field, String value, String text) {
        @Override
        public String toString() {
            return "field=%s value=%.80s seed=%d".formatted(field, value, SEED);
        }
    }

    private ClusterDirectory directory;
    private ClusterConfig initialConfig;

    @BeforeEach
    void initializeCluster(@TempDir Path root) throws IOException {
        directory = ClusterInitializer.initializeCluster(
                root.resolve("cluster"), ClusterConfig.load(Files.writeString(root.resolve("cluster.yaml"), LAYOUT)));
        initialConfig = directory.loadConfig();
    }

    @Test
    void refusesByNameOrDerivesAllValues() throws IOException {
        var softly = new SoftAssertions();
        int acceptedCount = 0;
        List<Mutation> mutations = listMutations();
        for (Mutation mutation : mutations) {
            Files.writeString(directory.getConfigFile(), mutation.text());
            try {
                ClusterConfig config = directory.loadConfig();
                ClusterSettings.validateConfig(directory, config);
                acceptedCount++;
                softly.assertThatCode(() -> deriveValues(config))
                        .as("%s", mutation)
                        .doesNotThrowAnyException();
                for (Role role : List.of(Role.LOCK, Role.COMMITLOG, Role.CHUNKSTORE, Role.WORKER, Role.GATEWAY)) {
                    new ReloadCheck(directory, initialConfig, new NodeId(role, 0)).validateVersion(config);
                }
                ClusterSettings.validateNewConfig(config);
            } catch (ConfigurationException e) {
                softly.assertThat(e.getMessage())
                        .as("%s", mutation)
                        .contains("cluster.yaml")
                        .containsAnyOf(listExpectedNames(mutation.field()));
            } catch (RuntimeException | StackOverflowError e) {
                softly.fail("%s: %s", mutation, e);
            }
        }
        softly.assertAll();
        assertThat(acceptedCount).isBetween(mutations.size() / 20, mutations.size() / 2);
    }

    /** An extreme value may keep edits from being saved, but must not make a server throw. */
    @Test
    void runsServersWithEachAcceptedSetting() throws IOException {
        var mutationsBySettings = new LinkedHashMap<SimulationSettings, Mutation>();
        for (Mutation mutation : listMutations()) {
            if (YAML_VALUES.contains(mutation.value()) && !INTERMEDIATE_VALUES.contains(mutation.value())) {
                Files.writeString(directory.getConfigFile(), mutation.text());
                findSimulationSettings().ifPresent(settings -> mutationsBySettings.putIfAbsent(settings, mutation));
            }
        }

        assertThat(mutationsBySettings).hasSizeGreaterThan(50);
        var savedCount = new AtomicInteger();
        SoftAssertions.assertSoftly(softly -> mutationsBySettings.forEach(
                (settings, mutation) -> softly.assertThatCode(() -> savedCount.addAndGet(runServers(settings) ? 1 : 0))
                        .as("%s", mutation)
                        .doesNotThrowAnyException()));
        assertThat(savedCount).hasValueGreaterThan(mutationsBySettings.size() * 3 / 4);
    }

    private Optional<SimulationSettings> findSimulationSettings() {
        try {
            ClusterSettings settings = ClusterSettings.bindSections(directory.loadConfig());
            return Optional.of(new SimulationSettings(
                    3,
                    3,
                    2,
                    SimulationSettings.DEFAULTS.world(),
                    settings.consensus(),
                    settings.lock(),
                    settings.commitlog(),
                    settings.chunkstore(),
                    settings.worker(),
                    settings.gateway()));
        } catch (ConfigurationException _) {
            return Optional.empty();
        }
    }

    /** Returns whether the first edit was saved. */
    private static boolean runServers(SimulationSettings settings) {
        var simulation = new Simulation(SEED);
        var cluster = new SimulatedCluster(simulation, settings, ServerAssembly::new);
        try (var evidence = new RunEvidence(cluster)) {
            cluster.getNodes().forEach(ClusterNode::ensureRunning);
            var player = new PlayerClient(
                    cluster, evidence.getHistory(), 1, ClientSettings.DEFAULTS.withViewRadiusChunks(1), false);
            var firstResult = player.getSdk().submitAsync(Town.changeAllChunks());
            for (int secondCount = 0; secondCount < 5; secondCount++) {
                var _ = player.getSdk().submitAsync(Town.changeAllChunks());
                simulation.runFor(Duration.ofSeconds(1));
            }
            return firstResult.isDone() && firstResult.join().isSaved();
        }
    }

    /** A conflict between two fields is reported at one of them, and malformed YAML has no field. */
    private static String[] listExpectedNames(String field) {
        List<String> names = List.of(field.replaceAll("\\[\\d+]", "").split("\\."));
        var expectedNames = new ArrayList<>(List.of(names.getLast(), "cannot be read as YAML"));
        if (field.startsWith("hosts")) {
            expectedNames.addAll(List.of("field retiring_nodes", "field base_port: ports of", "too few nodes"));
        }
        expectedNames.add(
                switch (field.replaceAll("\\[.*", "")) {
                    case "retiring_nodes" -> "too few nodes";
                    case "lock.session_term" -> "revocation_timeout";
                    case "consensus.election_timeout" -> "batch_interval";
                    default -> field.startsWith("world") ? "field world" : field;
                });
        return expectedNames.toArray(String[]::new);
    }

    /** Resolves no name, so the test sends nothing to the network. */
    private void deriveValues(ClusterConfig config) {
        ClusterSettings settings = ClusterSettings.bindSections(config);
        for (NodeId nodeId : config.getAllNodes()) {
            NodeConfig node = config.getNode(nodeId);
            assertThat(URI.create("tls://" + node.getAddress()).getPort()).isEqualTo(node.getPort());
            assertThat(node.getOperationsUri().getHost()).isNotNull();
            if (nodeId.role() == Role.GATEWAY) {
                assertThat(URI.create("wss://"
                                        + config.findPlayerAddress(nodeId).orElseThrow())
                                .getPort())
                        .isEqualTo(node.getPlayerPort());
            }
            var _ = directory.listCopiedFiles(nodeId, settings.tokens().getKeySetFiles());
        }
        assertThat(config.withBasePort(config.getBasePort()).toYaml()).isEqualTo(config.toYaml());
        if (!config.getHosts().equals(initialConfig.getHosts())) {
            for (NodeId gatewayId : config.getNodes(Role.GATEWAY)) {
                var host = config.getNode(gatewayId).host();
                var _ = CertificateAuthority.generate()
                        .issuePlayerCredential(List.of(host.address(), host.getEffectivePlayerAddress()));
            }
        } else if (settings.jvm().memoryLimitBytes() == 0) {
            ClusterConfig largeMachine = config.withField("jvm.memory_limit_bytes", "8GiB");
            assertThat(NodeHeap.computeHeapBytes(
                            directory, largeMachine, config.getAllNodes().getFirst()))
                    .isPositive();
        }
    }

    /** The file lists every field of {@link ClusterSettings}, so a new setting is covered without a change here. */
    private List<Mutation> listMutations() {
        Map<String, Object> document = YamlParsers.createParser().load(initialConfig.toYaml());
        Map<String, Map<String, Object>> defaults = YamlParsers.createParser()
                .<Map<String, Map<String, Map<String, Object>>>>load(initialConfig
                        .withSection("all", ClusterSettings.bindSections(initialConfig))
                        .toYaml())
                .get("all");
        document.putAll(defaults);
        var mutations = new ArrayList<Mutation>();
        addMutations("", document, document, new Random(SEED), mutations);
        return mutations;
    }

    @SuppressWarnings("unchecked")
    private static void addMutations(
            String path, Object value, Object document, Random random, List<Mutation> mutations) {
        if (value instanceof Map<?, ?> mapping) {
            for (Map.Entry<String, Object> entry : ((Map<String, Object>) mapping).entrySet()) {
                String field = (path.isEmpty() ? "" : path + ".") + entry.getKey();
                mutateField(field, entry.getValue(), entry::setValue, document, random, mutations);
            }
        } else if (value instanceof List<?> list) {
            for (int index = 0; index < list.size(); index++) {
                int elementIndex = index;
                mutateField(
                        path + "[" + index + "]",
                        list.get(index),
                        element -> ((List<Object>) list).set(elementIndex, element),
                        document,
                        random,
                        mutations);
            }
        }
    }

    private static void mutateField(
            String field,
            Object value,
            Consumer<Object> setValue,
            Object document,
            Random random,
            List<Mutation> mutations) {
        setValue.accept(PLACEHOLDER);
        String template = new Yaml().dump(document);
        setValue.accept(value);
        Stream.concat(
                        YAML_VALUES.stream(),
                        Stream.generate(() -> editText(value.toString(), random))
                                .limit(RANDOM_VALUE_COUNT))
                .forEach(newValue ->
                        mutations.add(new Mutation(field, newValue, template.replace(PLACEHOLDER, newValue))));
        addMutations(field, value, document, random, mutations);
    }

    /** Returns a quoted string with one character inserted or replaced. */
    private static String editText(String text, Random random) {
        int index = random.nextInt(text.length() + 1);
        return "'" + text.substring(0, index) + CHARACTERS.charAt(random.nextInt(CHARACTERS.length()))
                + text.substring(Math.min(text.length(), index + random.nextInt(2))) + "'";
    }

    /** Has 3^16 values within the library's limit of 50 aliases. */
    private static String createAliasBomb() {
        var text = new StringBuilder("[&a0 [text]");
        for (int level = 0; level < 16; level++) {
            text.append(", &a%d [*a%d, *a%d, *a%d]".formatted(level + 1, level, level, level));
        }
        return text + "]";
    }
}
