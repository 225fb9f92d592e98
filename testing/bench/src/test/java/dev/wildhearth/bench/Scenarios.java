package dev.wildhearth.bench;

import dev.wildhearth.bench.scenario.Scenario;
import dev.wildhearth.bench.scenario.ScenarioSource;
import dev.wildhearth.bench.scenario.Size;
import java.nio.file.Path;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** Small scenarios for tests. */
public final class Scenarios {
    private static final Map<String, String> DEFAULT_SECTIONS = Map.of(
            "schema_version", "1",
            "name", "test",
            "world", "{side_chunks: 64}",
            "regions",
                    "{town: {center: [0.5, 0.5], size_chunks: [6, 5], containers: {count: 60, initial_items: 1000}}}",
            "groups",
                    "{first: {player_count: 10, placement: {region: town}}, second: {player_count: 10, placement: {region: town}}}",
            "phases", "[{name: warmup, duration_s: 10, measured: false}, {name: steady, duration_s: 20}]");

    private Scenarios() {}

    /** Returns a scenario in which each of {@code sections}, such as {@code "seed: 2"}, replaces the default. */
    public static ScenarioSource createSource(String... sections) {
        var text = new StringJoiner("\n").add(String.join("\n", sections));
        DEFAULT_SECTIONS.forEach((name, value) -> {
            if (Stream.of(sections).noneMatch(section -> section.startsWith(name + ":"))) {
                text.add(name + ": " + value);
            }
        });
        return new ScenarioSource(text.toString(), Size.ONE_MACHINE);
    }

    public static Scenario createScenario(String... sections) {
        return createSource(sections).parseScenario();
    }

    public static Scenario readScenario(String name, Size size) {
        return ScenarioSource.readFile(Path.of("../../scenarios", name + ".yaml"), size)
                .parseScenario();
    }
}
