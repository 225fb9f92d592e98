package dev.wildhearth.gateway;

import static dev.wildhearth.gateway.GatewayFixture.SPAWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.wildhearth.cluster.edit.PlayerReply;
import org.junit.jupiter.api.Test;

class ReadinessTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final Gateway gateway = fixture.gateways.getFirst();
    private final TestClient client = fixture.logIn("1");

    @Test
    void reportsProblemUntilWorkersCommitAgainAlsoWithoutPlayers() {
        fixture.workers.forEach(worker -> worker.isStalled = true);
        client.sendEdit(1, SPAWN);
        fixture.runMillis(2000);
        assertThat(gateway.getProblems()).isEmpty();

        fixture.runMillis(4000);
        assertThat(gateway.getProblems()).singleElement().asString().contains("cannot commit", "worker-0");
        client.closeConnection();
        fixture.runMillis(60_000);
        assertThat(gateway.getProblems()).isNotEmpty();

        fixture.workers.forEach(worker -> worker.isStalled = false);
        fixture.runMillis(500);
        assertThat(gateway.getProblems()).isEmpty();
    }

    @Test
    void staysReadyWhileOneWorkerIsStalled() {
        fixture.workers.getFirst().isStalled = true;
        client.sendEdit(1, SPAWN);

        assertNoProblemFor20Seconds();
        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void staysReadyWhileOnlyEditWaits() {
        fixture.workers.forEach(worker -> worker.interceptor = edit -> new PlayerReply.Retry(edit.requestId()));
        client.sendEdit(1, SPAWN);

        assertNoProblemFor20Seconds();
    }

    private void assertNoProblemFor20Seconds() {
        for (int elapsedMillis = 0; elapsedMillis < 20_000; elapsedMillis += 100) {
            fixture.runMillis(100);
            assertThat(gateway.getProblems()).isEmpty();
        }
    }
}
