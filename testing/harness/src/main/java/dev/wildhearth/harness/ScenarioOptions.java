package dev.wildhearth.harness;

import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.bench.scenario.Size;
import java.nio.file.Path;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that select a scenario. */
@SuppressWarnings("NullAway.Init") // Set by picocli.
final class ScenarioOptions {
    @Parameters(paramLabel = "FILE", description = "The scenario file.")
    private Path file;

    @Option(
            names = "--size",
            paramLabel = "one_machine|full",
            defaultValue = "one_machine",
            description = "The size of the scenario.")
    private Size size;

    ScenarioSource readSource() {
        return ScenarioSource.readFile(file, size);
    }
}
