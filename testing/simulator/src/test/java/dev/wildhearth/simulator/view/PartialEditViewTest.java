package dev.wildhearth.simulator.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.runtime.Role;
import dev.wildhearth.simulator.SdkDriver;
import dev.wildhearth.simulator.TypeScriptSdkHost;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each frame shows whole edits or reports a stale part, and without faults no part is stale. */
class PartialEditViewTest {
    private static final int COMPLETE_FRAME_COUNT = 50;

    static IntStream listSeeds() {
        return IntStream.rangeClosed(1, Integer.getInteger("views.seedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsWholeEditsWithJavaSdk(int seed) {
        try (var scenario = new PartialEditScenario(seed)) {
            checkScenario(scenario, scenario.createRecordedJavaSdk());
            scenario.cluster.assertInvariantsHold();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    @EnabledIfSystemProperty(
            named = "views.typescript",
            matches = "true",
            disabledReason = "operations/console/web/check.sh runs it after npm ci")
    void showsWholeEditsWithTypeScriptSdk(int seed) throws IOException {
        try (var scenario = new PartialEditScenario(seed);
                var host = new TypeScriptSdkHost(scenario.cluster.simulation)) {
            checkScenario(scenario, host);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsEditOfNearAndDistantChunksWhole(int seed) {
        try (var scenario = new PartialEditScenario(seed)) {
            scenario.startObserver(scenario.createRecordedJavaSdk());

            PartialEditScenario.FrameCounts counts = scenario.runEditsWithDistantParts();

            assertThat(counts.staleCount).as("stale frames").isZero();
            assertThat(counts.completeCount).as("frames with all parts").isGreaterThanOrEqualTo(COMPLETE_FRAME_COUNT);
            assertThat(scenario.cluster.servers.getNodes(Role.GATEWAY))
                    .map(node -> node.getMachine().getMetrics().getValue("gateway_distant_flush_delay_milliseconds"))
                    .containsOnly(140L);
        }
    }

    private static void checkScenario(PartialEditScenario scenario, SdkDriver.Factory sdk) {
        scenario.startObserver(sdk);

        PartialEditScenario.FrameCounts healthy = scenario.runEditsWithoutFaults(COMPLETE_FRAME_COUNT);
        assertThat(healthy.staleCount).as("stale frames without faults").isZero();
        assertThat(healthy.completeCount).as("frames with all parts").isGreaterThanOrEqualTo(COMPLETE_FRAME_COUNT);

        assertThat(scenario.runEditsWithShortDelays().staleCount)
                .as("stale frames with short delays")
                .isZero();

        for (PartialEditScenario.FaultKind kind : scenario.shuffleFaultKinds()) {
            PartialEditScenario.FrameCounts faulty = scenario.runEditsUnderFault(kind);
            if (kind.alwaysCausesStaleParts) {
                assertThat(faulty.staleCount).as("stale frames under %s", kind).isPositive();
            }
        }
    }
}
