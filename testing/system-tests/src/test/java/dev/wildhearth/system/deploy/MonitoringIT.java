package dev.wildhearth.system.deploy;

import static dev.wildhearth.system.CommandResult.runCommand;
import static dev.wildhearth.system.RunningCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.wildhearth.client.Actions;
import dev.wildhearth.launcher.Polling;
import dev.wildhearth.launcher.PortRanges;
import dev.wildhearth.system.RunningCluster;
import dev.wildhearth.system.TestClusters;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the shipped monitoring files with the Prometheus on {@code PATH}. */
class MonitoringIT {
    private static final Path DEPLOY_DIRECTORY = Path.of("../../operations/distribution/deploy");

    @TempDir
    private Path root;

    private final int port = PortRanges.reserveRange(1);

    @BeforeAll
    static void requirePrometheus() throws Exception {
        assumeTrue(new ProcessBuilder("sh", "-c", "command -v prometheus && command -v promtool")
                        .start()
                        .waitFor()
                == 0);
    }

    @Test
    void firesEachAlertOnItsFaultOnly() throws Exception {
        Process promtool = new ProcessBuilder("promtool", "test", "rules", "alerts-test.yml", "alerts-restart-test.yml")
                .directory(DEPLOY_DIRECTORY.resolve("prometheus").toFile())
                .redirectErrorStream(true)
                .start();
        String output = promtool.inputReader().readAllAsString();

        assertThat(promtool.waitFor()).as(output).isZero();
    }

    @Test
    void answersEveryQueryAndReportsStoppedStore() throws Exception {
        runCommand(root, "cluster init " + TestClusters.LAYOUT_OPTIONS).assertSuccess();
        try (var cluster = new RunningCluster(root)) {
            RunningCluster.saveEdit(
                    cluster.connectPlayer(cluster.issueToken(1)),
                    Actions.grantItems(List.of(Actions.createItems(1, 1)), 0, 0));
            Process prometheus = startPrometheus(cluster);
            try {
                listQueries().forEach(this::waitForSeries);
                waitForSeries("absent(ALERTS{severity='page'})");

                cluster.runCommand("cluster down --id chunkstore-1").assertSuccess();

                waitForSeries("ALERTS{alertname='WildhearthStorageNodeDown', node='chunkstore-1'}");
            } finally {
                prometheus.destroyForcibly().waitFor();
            }
        }
    }

    private Process startPrometheus(RunningCluster cluster) throws IOException {
        for (String name : List.of("prometheus.yml", "alerts.yml")) {
            Files.copy(DEPLOY_DIRECTORY.resolve("prometheus").resolve(name), root.resolve(name));
        }
        Files.writeString(
                root.resolve("targets.json"),
                cluster.runCommand("cluster targets").assertSuccess());
        return new ProcessBuilder(
                        "prometheus",
                        "--config.file=" + root.resolve("prometheus.yml"),
                        "--storage.tsdb.path=" + root.resolve("tsdb"),
                        "--web.listen-address=127.0.0.1:" + port)
                .redirectErrorStream(true)
                .redirectOutput(root.resolve("prometheus.log").toFile())
                .start();
    }

    /** Returns the dashboard's queries, and each metric of the alert rules, since a misspelled one would never fire. */
    private static List<String> listQueries() throws IOException {
        var queries = new ArrayList<String>();
        new ObjectMapper()
                .readTree(DEPLOY_DIRECTORY.resolve("grafana/dashboard.json").toFile())
                .findValuesAsText("expr")
                .forEach(query -> queries.add(query.replace("$__rate_interval", "1m")));
        Pattern.compile("wildhearth_\\w+")
                .matcher(Files.readString(DEPLOY_DIRECTORY.resolve("prometheus/alerts.yml")))
                .results()
                .map(MatchResult::group)
                .forEach(queries::add);
        assertThat(queries).hasSizeGreaterThan(30);
        return queries;
    }

    private void waitForSeries(String query) {
        Polling.waitUntil(
                () -> !runQuery(query).at("/data/result").isEmpty(),
                TIMEOUT,
                () -> "no series: query=%s response=%s".formatted(query, runQuery(query)));
    }

    private JsonNode runQuery(String query) {
        URI uri = URI.create("http://127.0.0.1:%d/api/v1/query?query=%s"
                .formatted(port, URLEncoder.encode(query, StandardCharsets.UTF_8)));
        try (InputStream response = uri.toURL().openStream()) {
            return new ObjectMapper().readTree(response);
        } catch (IOException _) {
            return MissingNode.getInstance();
        }
    }
}
