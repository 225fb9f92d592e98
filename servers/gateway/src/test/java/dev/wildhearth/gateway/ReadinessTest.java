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
    void reportsProblemUntilEditIsSaved() {
        stallWorkers();
        client.sendEdit(1, SPAWN);
        fixture.runMillis(4000);
        assertThat(gateway.getProblems()).isEmpty();

        fixture.runMillis(2000);
        assertThat(gateway.getProblems()).singleElement().asString().contains("waiting_count=1");

        fixture.workers.forEach(worker -> worker.interceptor = _ -> null);
        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
        assertThat(gateway.getProblems()).isEmpty();
    }

    @Test
    void becomesReadyWithoutPlayers() {
        stallWorkers();
        client.sendEdit(1, SPAWN);
        fixture.runMillis(6000);
        client.closeConnection();
        fixture.runMillis(2000);
        assertThat(gateway.getProblems()).isNotEmpty();

        fixture.runMillis(15_000);

        assertThat(gateway.getProblems()).isEmpty();
    }

    @Test
    void staysReadyWhileEditsOfOnlyOnePlayerWait() {
        TestClient otherClient = fixture.logIn("2");
        stallWorkers();
        client.sendEdit(1, SPAWN);

        for (int sequenceNumber = 1; sequenceNumber <= 20; sequenceNumber++) {
            otherClient.sendEdit(sequenceNumber, SPAWN);
            assertReadyFor(1000);
        }
    }

    @Test
    void staysReadyWhileOneWorkerIsStalled() {
        fixture.workers.getFirst().isStalled = true;
        client.sendEdit(1, SPAWN);

        assertReadyFor(20_000);

        assertThat(client.waitForReplies(1)).containsExactly("1 SAVED");
    }

    @Test
    void reportsProblemWhileAllWorkersAreStalled() {
        fixture.workers.forEach(worker -> worker.isStalled = true);
        client.sendEdit(1, SPAWN);
        assertReadyFor(2000);

        fixture.runMillis(4000);

        assertThat(gateway.getProblems()).isNotEmpty();
    }

    private void assertReadyFor(int durationMillis) {
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
            fixture.runMillis(100);
            assertThat(gateway.getProblems()).isEmpty();
        }
    }

    /** Only player 1 is affected. */
    private void stallWorkers() {
        fixture.workers.forEach(worker ->
                worker.interceptor = edit -> edit.playerId() == 1 ? new PlayerReply.Retry(edit.requestId()) : null);
    }
}
