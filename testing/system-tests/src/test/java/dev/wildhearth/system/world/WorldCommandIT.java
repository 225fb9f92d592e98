package dev.wildhearth.system.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cli.Main;
import dev.wildhearth.system.TestClusters;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WorldCommandIT {
    @TempDir
    private Path directory;

    @Test
    void generatesWorldAndTakesCensus() {
        try {
            runCommand(
                    0,
                    "cluster up --set world.side_chunks=10 --set world.partition_count=4 "
                            + TestClusters.LAYOUT_OPTIONS);

            assertThat(runCommand(0, "world generate --region 5,5,2,2,200000"))
                    .contains("12 of 12 partition copies, 300 chunk copies");
            assertThat(runCommand(0, "world generate --regions-only --region 5,5,2,2"))
                    .contains(" 12 chunk copies");
            assertThat(runCommand(1, "world generate --region 50,5,2,2")).contains("outside the world");
            assertThat(runCommand(0, "world census --json")).containsIgnoringWhitespaces("\"resource_count\": 0");
            assertThat(runCommand(0, "world generate --as-edited --chunk-bytes 20000"))
                    .contains("4 of 4 partitions, 100 chunks");
            assertThat(runCommand(0, "world census --json")).containsIgnoringWhitespaces("\"resource_count\": 100");
        } finally {
            runCommand(0, "cluster down");
        }
    }

    private String runCommand(int expectedExitCode, String command) {
        var output = new StringWriter();
        String[] arguments = Stream.concat(
                        Arrays.stream(command.split(" ", -1)),
                        Stream.of("--dir", directory.resolve("cluster").toString()))
                .toArray(String[]::new);
        int exitCode = Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
        assertThat(exitCode).as("command=%s output=%s", command, output).isEqualTo(expectedExitCode);
        return output.toString();
    }
}
