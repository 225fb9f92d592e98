package dev.wildhearth.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.placement.PlacementProtocol.Congestion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The reports from which the planner decides that a gateway sheds players. */
class CongestionReportTest {
    private GatewayFixture fixture;

    @Test
    void recedesWithinOneSecondAfterQueueHasDrained() {
        startGateway("gateway.shed_load", "true");
        runWithQueue(50, 5000);
        assertThat(fixture.placement.congestionReports).endsWith(Congestion.PERSISTENT);

        runWithQueue(0, 1000);

        assertThat(fixture.placement.congestionReports).endsWith(Congestion.RECEDING);
    }

    @ParameterizedTest
    @CsvSource({"gateway.views.max_flush_delay, 50ms, 700, 300", "gateway.shed_load, true, 100, 400"})
    void continuesUnderIntermittentQueue(String field, String value, int queuedMillis, int drainedMillis) {
        startGateway(field, value);
        runWithQueue(50, 3000);
        fixture.placement.congestionReports.clear();

        for (int step = 0; step < 20; step++) {
            runWithQueue(0, drainedMillis);
            runWithQueue(50, queuedMillis);
        }

        assertThat(fixture.placement.congestionReports).containsOnly(Congestion.PERSISTENT);
    }

    @Test
    void reportsNoOverloadIfSheddingIsDisabled() {
        startGateway("gateway.shed_load", "false");

        runWithQueue(50, 20_000);

        assertThat(fixture.placement.congestionReports).containsOnly(Congestion.NONE);
    }

    private void startGateway(String field, String value) {
        fixture = new GatewayFixture(1, 1, config -> config.withField(field, value));
        fixture.logIn("1");
        fixture.runMillis(2000);
    }

    private void runWithQueue(int queueMillis, int durationMillis) {
        fixture.runWithStalls(2L * queueMillis, durationMillis);
    }
}
