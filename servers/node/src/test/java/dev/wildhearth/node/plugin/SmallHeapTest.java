package dev.wildhearth.node.plugin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.node.plugin.SmallHeapMain.Scenario;
import dev.wildhearth.testing.PluginJars;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Heap faults whose handling depends on the heap's usage. Each case has its own JVM, in which that usage is known. */
class SmallHeapTest {
    private static final String EXHAUSTION_REASON = "worker is out of memory: ruleId=1000";

    @TempDir
    private Path directory;

    @Test
    void resumesRuleThatHasRetainedNothing() throws IOException, InterruptedException {
        assertThat(runScenario(Scenario.NO_RETENTION)).containsExactly(EXHAUSTION_REASON, "saved");
    }

    @ParameterizedTest
    @EnumSource(names = {"RETENTION_BY_RULE", "EARLIER_RETENTION"})
    void suspendsRuleForOtherPlayersWhileMemoryIsRetained(Scenario scenario) throws IOException, InterruptedException {
        assertThat(runScenario(scenario))
                .containsExactly(EXHAUSTION_REASON, SmallHeapMain.NOT_RUN_PREFIX + EXHAUSTION_REASON);
    }

    @ParameterizedTest
    @EnumSource(names = {"RETENTION_BY_BACKGROUND_TASK", "GARBAGE_AFTER_RELEASE", "SAME_PLAYER_AFTER_RELEASE"})
    void runsCorrectRuleAfterBackgroundTaskHasReleasedTheHeap(Scenario scenario)
            throws IOException, InterruptedException {
        assertThat(runScenario(scenario)).containsExactly(EXHAUSTION_REASON, "saved");
    }

    /** Returns the outcomes of the scenario's first and last edit. */
    private List<String> runScenario(Scenario scenario) throws IOException, InterruptedException {
        Path jar = PluginJars.buildJar(directory, "AllocatingPlugin", SmallHeapMain.PLUGIN_SOURCE);
        Path outcomeFile = directory.resolve("outcomes");
        Path logFile = directory.resolve("log");
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        SmallHeapMain.HEAP_OPTION,
                        "-XX:+UseSerialGC",
                        "-XX:TieredStopAtLevel=1",
                        "-cp",
                        System.getProperty("java.class.path"),
                        SmallHeapMain.class.getName(),
                        jar.toString(),
                        scenario.name(),
                        outcomeFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        try {
            boolean hasExited = process.waitFor(2, TimeUnit.MINUTES);
            assertThat(hasExited && process.exitValue() == 0)
                    .as("success of the child process: output=%s", Files.readString(logFile))
                    .isTrue();
        } finally {
            process.destroyForcibly();
        }
        return Files.readAllLines(outcomeFile);
    }
}
