package dev.wildhearth.system.deploy;

import static dev.wildhearth.system.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.wildhearth.runtime.config.YamlParsers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ManifestsTest {
    private static final Path EXAMPLE = Path.of("../../operations/distribution/deploy/kubernetes/cluster.yaml");

    @TempDir
    private Path root;

    @Test
    void givesEachNodeItsPortsZoneAndDisruptionBudget() throws IOException {
        Path directory = initializeCluster(Files.readString(EXAMPLE));

        String yaml = runCommand(directory, "cluster manifests --image example.com/wildhearth:1")
                .assertSuccess();

        Map<String, JsonNode> specs = new HashMap<>();
        for (Object document : YamlParsers.createParser().loadAll(yaml)) {
            JsonNode object = new ObjectMapper().valueToTree(document);
            specs.put(
                    object.get("kind").asText() + " "
                            + object.at("/metadata/name").asText(),
                    object.get("spec"));
        }
        assertThat(specs).hasSize(15 * 2 + 3 + 5);
        JsonNode pod = specs.get("StatefulSet gateway-1").at("/template/spec");
        assertThat(pod.at("/containers/1/name").asText()).isEqualTo("install-export");
        assertThat(pod.at("/containers/1/volumeMounts/0")).isEqualTo(pod.at("/containers/0/volumeMounts/0"));
        assertThat(pod.at("/containers/0/args/4").asText()).isEqualTo("gateway-1");
        assertThat(pod.at("/containers/0/readinessProbe/httpGet/port").asInt()).isEqualTo(21020);
        assertThat(pod.get("nodeSelector").get("topology.kubernetes.io/zone").asText())
                .isEqualTo("zone-b");
        assertThat(specs.get("Service gateway-1-players").at("/ports/0/port").asInt())
                .isEqualTo(21021);
        assertThat(specs.get("PodDisruptionBudget wildhearth-lock")
                        .get("minAvailable")
                        .asInt())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "[worker-2] | [worker-2..3] | a pod runs one node",
                "name: lock-0 | name: Lock_0 | DNS label",
                "address: lock-1 | address: 10.0.0.1 | address must be the host's name",
                "bind_address: 0.0.0.0 | bind_address: 10.0.0.1 | bind_address must be"
            })
    void refusesHostThatCannotBePod(String original, String replacement, String expectedError) throws IOException {
        Path directory = initializeCluster(Files.readString(EXAMPLE).replace(original, replacement));

        runCommand(directory, "cluster manifests --image wildhearth").assertFailure(expectedError);
    }

    @Test
    void refusesImageThatWouldChangeDocument() throws IOException {
        runCommand(initializeCluster(Files.readString(EXAMPLE)), "cluster manifests", "--image", "a\"\nkind: x")
                .assertFailure("image reference");
    }

    private Path initializeCluster(String clusterFile) throws IOException {
        Path directory = root.resolve("admin");
        runCommand(directory, "cluster init", "--config", Files.writeString(root.resolve("hosts.yaml"), clusterFile))
                .assertSuccess();
        return directory;
    }
}
