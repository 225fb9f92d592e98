package dev.wildhearth.system.compare;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.wildhearth.bench.result.Json;
import dev.wildhearth.cli.Main;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs Wildhearth's side of the comparison, which needs no peer. */
class CompareIT {
    @Test
    void reportsVerifiedEditsAndGrants(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path outputDirectory)
            throws IOException {
        var arguments = new ArrayList<>(List.of("compare", "--output=" + outputDirectory));
        arguments.addAll(List.of("--systems=wildhearth", "--workloads=town,lease_grants", "--rounds=1"));
        arguments.addAll(List.of("--duration=300ms", "--warm-up=1s", "--workers=1", "--gateways=1", "--players=20"));

        int exitCode = Main.createCommandLine().execute(arguments.toArray(String[]::new));

        JsonNode report =
                Json.MAPPER.readTree(outputDirectory.resolve("compare.json").toFile());
        assertThat(report.get("failures")).isEmpty();
        assertThat(exitCode).isZero();
        assertThat(report.get("results"))
                .extracting(result -> result.get("workload").asText() + " "
                        + result.get("variant").asText())
                .containsExactly("town default", "town default_unpipelined", "lease_grants default");
    }
}
