package dev.wildhearth.system.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.bench.cluster.Installation;
import dev.wildhearth.bench.cluster.NodeRestarter;
import dev.wildhearth.bench.cluster.Parallel;
import dev.wildhearth.bench.coordination.CoordinatorAccess;
import dev.wildhearth.bench.coordination.CoordinatorClient;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.cli.Main;
import dev.wildhearth.launcher.Cluster;
import dev.wildhearth.launcher.ClusterInitializer;
import dev.wildhearth.launcher.ClusterSpec;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.system.TestClusters;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands on real processes. No assertion depends on speed, so none uses the exit code of {@code bench}. */
@Tag("long-running")
class BenchIT {
    private static final Path SMOKE_SCENARIO = Path.of("../../scenarios", "smoke.yaml");

    private record Result(int exitCode, String output) {
        String requireSuccess() {
            assertThat(exitCode).as(output).isZero();
            return output;
        }
    }

    @TempDir
    private Path directory;

    @Test
    void demoSurvivesItsFaultsAndDeletesItsCluster() {
        String output = runCommand("demo", "--output", directory, "--base-port", TestClusters.BASE_PORT)
                .requireSuccess();

        assertThat(output).contains("Injecting pause", "Injecting kill", "now holds the amulet", "The census balances");
        assertThat(directory.resolve("bench-cluster")).doesNotExist();
    }

    @Test
    void coordinatorCollectsShardsAndPromisesHoldUnderFaults() throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), Files.readString(SMOKE_SCENARIO) + """
                faults:
                  - {phase: warmup, offset_s: 2, type: partition, direction: outbound, target: {role: worker}, duration_s: 3}
                  - {phase: steady, offset_s: 2, type: disk_loss, target: {role: storage}, duration_s: 1}
                  - {phase: steady, offset_s: 2, type: disk_rollback, target: {role: lock, selection: leader}, duration_s: 1}
                """);
        Path results = directory.resolve("results");
        Path accessFile = results.resolve("coordinator.json");
        CompletableFuture<Result> bench = startCoordinator(scenario, results, "--set=gateway.routing=random");
        Parallel.runForEach(List.of(0, 1), index -> runShard(scenario, index, accessFile));

        String output = bench.join().output();
        assertThat(results.resolve("report.json")).as(output).exists();
        JsonNode report = Json.MAPPER.readTree(results.resolve("report.json").toFile());
        assertThat(report.get("invariants")).as(output).isNotEmpty().allMatch(JsonNode::booleanValue);
        assertThat(report.get("unsupported")).as(output).isEmpty();
        assertThat(report.get("faults")).as(output).hasSize(3);
        assertThat(report.at("/summary/unplanned_process_exit_count").asDouble(-1))
                .as(output)
                .isZero();
        assertThat(report.at("/summary/redundancy_restored_s").asDouble())
                .as(output)
                .isStrictlyBetween(0.0, Double.MAX_VALUE);
        runCommand("verify", results).requireSuccess();

        Files.delete(results.resolve("histories/shard-1/shard-1.history"));
        assertThat(runCommand("verify", results).exitCode()).isOne();
    }

    @Test
    void reportsSlowNodesOnEditedWorldDespiteLostShard() throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), """
            schema_version: 1
            name: lost-shard
            world: {side_chunks: 16, stored_as: edited, chunk_bytes: {distribution: uniform, min: 0, max: 40000}}
            regions: {town: {center: [0.5, 0.5], size_chunks: [4, 4]}}
            groups:
              traders:
                player_count: 20
                placement: {region: town}
                view_radius_chunks: 1
                arrivals: {process: poisson, edits_per_s: 2}
                actions: [{type: block_edit}, {type: trade, accept_delay_s: 1}]
            phases:
              - {name: steady, duration_s: 10}
              # Keeps the delay until the pending edits have committed, so that every trace includes it.
              - {name: drain, duration_s: 15, measured: false, overrides: {traders: {rate_multiplier: 0}}}
            faults:
              - {phase: steady, type: slow_network, delay_ms: 200, target: {role: commitlog, selection: all}}
              - {phase: steady, type: cpu_throttle, running_ms: 40, stopped_ms: 20, target: {role: worker}, duration_s: 3}
              - {phase: steady, offset_s: 2, type: kill, target: {role: chunkstore}, duration_s: 1}
            """);
        Path results = directory.resolve("results");
        Path accessFile = results.resolve("coordinator.json");
        CompletableFuture<Result> bench = startCoordinator(scenario, results);
        CompletableFuture<Void> survivor = Parallel.startTask(() -> runShard(scenario, 0, accessFile));
        try (var lostShard = new CoordinatorClient(CoordinatorAccess.readFile(accessFile), 1)) {
            lostShard.awaitStartUnixMillis();
        }
        Parallel.awaitResult(survivor);

        String output = bench.join().output();
        JsonNode report = Json.MAPPER.readTree(results.resolve("report.json").toFile());
        assertThat(output)
                .contains("Unchecked: ", "shard_indexes=[1]", "group=traders action=trade")
                .endsWith("FAILED\n");
        assertThat(report.get("violations"))
                .as(output)
                .singleElement()
                .asString()
                .contains("complete_evidence");
        assertThat(report.get("unsupported")).as(output).isEmpty();
        assertThat(report.at("/summary/offer_ack_p50_ms").asDouble()).as(output).isGreaterThan(200);
        assertThat(report.at("/latency_breakdown/0/median_ms/commit_log").asDouble())
                .as(output)
                .isGreaterThan(200);
        assertThat(report.at("/messages_per_edit/sender=gateway protocol=edit").asDouble())
                .as(output)
                .isPositive();
        assertThat(report.at("/summary/redundancy_restored_s").asDouble())
                .as(output)
                .isStrictlyBetween(0.0, Double.MAX_VALUE);
    }

    @Test
    void botsRunOnAPreparedClusterWithoutACoordinator() {
        Path root = directory.resolve("cluster");
        Path results = directory.resolve("results");
        Path shard = directory.resolve("shard");
        var spec = new ClusterSpec(
                3,
                3,
                2,
                2,
                3,
                TestClusters.BASE_PORT,
                false,
                Map.of("world", Map.of("side_chunks", 48), "lock", Map.of("journal_bytes", 1 << 28)));
        try (Cluster cluster = Cluster.openTemporary(ClusterInitializer.initializeCluster(root, spec))) {
            NodeRestarter.startAndAwait(cluster, cluster.getLocalNodes());

            runCommand("bench", SMOKE_SCENARIO, "--prepare-only", "--dir", root, "--shard-count=1", "--output", results)
                    .requireSuccess();
            runCommand("bots", SMOKE_SCENARIO, "--dir", root, "--shard-index=0", "--shard-count=1", "--output", shard)
                    .requireSuccess();
            String output = runCommand("verify", results, shard, "--dir", root, "--output", results)
                    .requireSuccess();

            assertThat(output).contains("group=town action=block_edit");
        }
    }

    @Test
    void deliversEveryChatLineAcrossDistantZones() throws IOException {
        Path scenario = Files.writeString(directory.resolve("scenario.yaml"), """
                schema_version: 1
                name: chat
                seed: 1
                deployment: {gateway_count: 1, worker_count: 1, zone_count: 3, inter_zone_round_trip_ms: 10}
                world: {side_chunks: 16}
                regions: {town: {center: [0.5, 0.5], size_chunks: [2, 2]}}
                groups:
                  town:
                    player_count: 10
                    placement: {region: town}
                    view_radius_chunks: 1
                    arrivals: {process: poisson, edits_per_s: 2}
                    actions: [{type: area_chat}, {type: private_chat, target: {group: town}}]
                phases: [{name: steady, duration_s: 4}]
                pass_criteria: {invariants: all}
                """);
        Path results = directory.resolve("results");

        String output = runCommand(
                        "bench",
                        scenario,
                        "--output=" + results,
                        "--plugin=" + System.getProperty("examples.jarPattern").formatted("chat"),
                        TestClusters.OPTIONS)
                .output();

        assertThat(results.resolve("report.json")).as(output).exists();
        JsonNode report = Json.MAPPER.readTree(results.resolve("report.json").toFile());
        assertThat(report.get("invariants")).as(output).isNotEmpty().allMatch(JsonNode::booleanValue);
        assertThat(report.at("/summary/lost_message_fraction").asDouble(-1))
                .as(output)
                .isZero();
        // A probe and a commit each need another zone.
        assertThat(report.at("/summary/message_p50_ms").asDouble(-1)).as(output).isGreaterThan(20);
    }

    /** The same jars in another directory stand for the previous release. */
    @Test
    void drivesAPluginOnItsOwnTerrainThroughAnUpgrade() throws IOException {
        Path scenario = Files.writeString(
                directory.resolve("scenario.yaml"),
                Files.readString(SMOKE_SCENARIO.resolveSibling("plugin.yaml"))
                        + "faults: [{phase: steady, type: upgrade}]\n");
        Path libraryDirectory = Files.createDirectories(directory.resolve("previous/lib"));
        for (String entry : Installation.CURRENT.classPath().split(File.pathSeparator, -1)) {
            if (entry.endsWith(".jar")) {
                Files.copy(
                        Path.of(entry), libraryDirectory.resolve(Path.of(entry).getFileName()));
            }
        }
        String jarPattern = System.getProperty("examples.jarPattern");
        Path results = directory.resolve("results");

        String output = runCommand(
                        "bench",
                        scenario,
                        "--output=" + results,
                        "--plugin=" + jarPattern.formatted("land-claims"),
                        "--plugin=" + jarPattern.formatted("custom-world"),
                        "--terrain=" + jarPattern.formatted("custom-world"),
                        "--previous-release=" + libraryDirectory.getParent(),
                        TestClusters.OPTIONS)
                .output();

        assertThat(results.resolve("report.json")).as(output).exists();
        JsonNode report = Json.MAPPER.readTree(results.resolve("report.json").toFile());
        assertThat(report.get("invariants")).as(output).isNotEmpty().allMatch(JsonNode::booleanValue);
        assertThat(report.at("/faults/0/type").asText()).as(output).isEqualTo("upgrade");
        assertThat(report.at("/summary/unplanned_process_exit_count").asDouble(-1))
                .as(output)
                .isZero();
        assertThat(output).contains("group=settlers action=claim", "group=settlers action=release");
    }

    @Test
    void measuresTheEntitiesOfASmallSurvivalScenario() throws IOException {
        String text = Pattern.compile("(?<=count: )\\d{3,}")
                .matcher(Files.readString(SMOKE_SCENARIO.resolveSibling("survival.yaml")))
                .replaceAll(count -> String.valueOf(Math.ceilDiv(Integer.parseInt(count.group()), 200)))
                .replace("gateway_count: 4", "gateway_count: 2")
                .replace("one_machine: 12}", "one_machine: 2}")
                .replaceAll("512|450", "48")
                .replaceAll("one_machine: [36]0}", "one_machine: 8}");
        Path results = directory.resolve("results");

        String output = runCommand(
                        "bench",
                        Files.writeString(directory.resolve("scenario.yaml"), text),
                        "--output=" + results,
                        "--plugin=" + System.getProperty("examples.jarPattern").formatted("survival"),
                        TestClusters.OPTIONS)
                .output();

        assertThat(results.resolve("report.json")).as(output).exists();
        JsonNode report = Json.MAPPER.readTree(results.resolve("report.json").toFile());
        assertThat(report.get("invariants")).as(output).isNotEmpty().allMatch(JsonNode::booleanValue);
        assertThat(report.at("/summary/entity_view_error_count").asDouble(-1))
                .as(output)
                .isZero();
        assertThat(report.at("/summary/entity_commits_per_mob_s").asDouble())
                .as(output)
                .isPositive();
        assertThat(output).contains("group=builders action=attack", "group=carters action=push_cart");
    }

    /** Returns once the coordinator of two shards has written its access file. */
    private static CompletableFuture<Result> startCoordinator(Path scenario, Path results, String... options) {
        CompletableFuture<Result> bench = CompletableFuture.supplyAsync(
                () -> runCommand(
                        "bench",
                        scenario,
                        "--output",
                        results,
                        "--listen=127.0.0.1:0",
                        "--shard-count=2",
                        List.of(options),
                        TestClusters.OPTIONS),
                Thread::startVirtualThread);
        Polling.waitUntil(
                () -> bench.isDone() || Files.exists(results.resolve("coordinator.json")),
                Duration.ofMinutes(5),
                () -> "no access file");
        assertThat(bench).isNotDone();
        return bench;
    }

    private void runShard(Path scenario, int index, Path accessFile) {
        runCommand(
                        "bots",
                        scenario,
                        "--shard-index",
                        index,
                        "--shard-count=2",
                        "--coordinator",
                        accessFile,
                        "--output",
                        directory.resolve("shard-" + index))
                .requireSuccess();
    }

    private static Result runCommand(Object... arguments) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        int exitCode = Main.createCommandLine()
                .setOut(writer)
                .setErr(writer)
                .execute(Stream.of(arguments)
                        .flatMap(argument -> argument instanceof List<?> list ? list.stream() : Stream.of(argument))
                        .map(String::valueOf)
                        .toArray(String[]::new));
        return new Result(exitCode, output.toString());
    }
}
