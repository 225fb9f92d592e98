package dev.wildhearth.simulator.player;

import dev.wildhearth.simulator.JavaSdkDriver;
import dev.wildhearth.simulator.TypeScriptSdkHost;
import dev.wildhearth.simulator.player.WalkScenario.MovementCheck;
import java.io.IOException;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Every edit gets a result, runs only where it was submitted, and a legal walk is never corrected. */
class PositionPropertyTest {
    static Stream<Arguments> listCases() {
        int firstSeed = Integer.getInteger("positions.firstSeed", 0);
        MovementCheck[] modes = MovementCheck.values();
        return IntStream.range(firstSeed, firstSeed + Integer.getInteger("positions.seedCount", 9))
                .mapToObj(seed -> Arguments.of(seed, modes[seed % modes.length]));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void keepsPositionsWithJavaSdk(int seed, MovementCheck movementCheck) {
        try (var scenario = new WalkScenario(seed, movementCheck)) {
            scenario.runWalks(JavaSdkDriver::new);
        }
    }

    @ParameterizedTest
    @MethodSource("listCases")
    @EnabledIfSystemProperty(
            named = "positions.typescript",
            matches = "true",
            disabledReason = "operations/console/web/check.sh runs it after npm ci")
    void keepsPositionsWithTypeScriptSdk(int seed, MovementCheck movementCheck) throws IOException {
        try (var scenario = new WalkScenario(seed, movementCheck);
                var host = new TypeScriptSdkHost(scenario.cluster.simulation)) {
            scenario.runWalks(host);
        }
    }
}
