package dev.wildhearth.bench.scenario;

import dev.wildhearth.runtime.config.ConfigurationException;
import dev.wildhearth.runtime.config.TextFiles;
import java.io.IOException;
import java.nio.file.Path;

/** The text of a scenario file and the size at which it runs. Results embed it, so they can be checked on their own. */
public record ScenarioSource(String text, Size size) {
    /** Reads and validates {@code file}. */
    public static ScenarioSource readFile(Path file, Size size) {
        ScenarioSource source;
        try {
            source = new ScenarioSource(TextFiles.readText(file), size);
        } catch (IOException exception) {
            throw new ConfigurationException(
                    "cannot read the scenario: file=%s error=%s".formatted(file, exception), exception);
        }
        try {
            source.parseScenario();
            return source;
        } catch (ConfigurationException exception) {
            throw new ConfigurationException(file + ": " + exception.getMessage(), exception);
        }
    }

    public Scenario parseScenario() {
        return ScenarioParser.parseText(text, size);
    }
}
